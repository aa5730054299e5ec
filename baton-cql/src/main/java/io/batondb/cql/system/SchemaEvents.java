package io.batondb.cql.system;

import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeTarget;
import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeType;
import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.event.SchemaChangeEvent;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.QualifiedName;
import io.batondb.protocol.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Describes the difference between two catalogs to drivers. */
public final class SchemaEvents {
  private SchemaEvents() {}

  public static List<Event> listEvents(Catalog previous, Catalog next) {
    var events = new ArrayList<Event>();
    addKeyspaceEvents(
        SchemaChangeType.CREATED, next.listKeyspaces(), previous.listKeyspaces(), events);
    Map<String, Table> remaining =
        previous.tables().stream().collect(Collectors.toMap(Table::name, table -> table));
    for (Table table : next.tables()) {
      Table earlier = remaining.remove(table.name());
      if (!table.equals(earlier)) {
        events.add(
            createTableEvent(
                earlier == null ? SchemaChangeType.CREATED : SchemaChangeType.UPDATED,
                table.name()));
      }
    }
    remaining
        .keySet()
        .forEach(name -> events.add(createTableEvent(SchemaChangeType.DROPPED, name)));
    addKeyspaceEvents(
        SchemaChangeType.DROPPED, previous.listKeyspaces(), next.listKeyspaces(), events);
    return events;
  }

  private static void addKeyspaceEvents(
      String type, Set<String> names, Set<String> excluded, List<Event> events) {
    for (String name : names) {
      if (!excluded.contains(name)) {
        events.add(new SchemaChangeEvent(type, SchemaChangeTarget.KEYSPACE, name, null, List.of()));
      }
    }
  }

  private static Event createTableEvent(String type, String catalogName) {
    var name = QualifiedName.fromCatalogName(catalogName);
    return new SchemaChangeEvent(
        type, SchemaChangeTarget.TABLE, name.keyspace(), name.table(), List.of());
  }
}
