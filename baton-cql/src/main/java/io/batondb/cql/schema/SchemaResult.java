package io.batondb.cql.schema;

import com.datastax.oss.protocol.internal.Message;
import java.util.List;

/** The response to a schema statement, with a warning if it has options without an effect. */
public record SchemaResult(Message message, List<String> warnings) {}
