package io.batondb.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An atomic change to the log of one Raft group. Its parts take effect in the order of the
 * components.
 *
 * @param base if not null, the new base of the log. Entries up to {@code base.index()} are
 *     discarded. Later entries are kept only if the log has an entry with the base's index and
 *     term.
 * @param entries consecutive entries, possibly none. The first index is above the base and at most
 *     one above the last index. Existing entries at or above the first index are discarded.
 * @param state if not null, replaces the group's opaque state (term, vote and members)
 */
public record LogWrite(
    int groupId, @Nullable LogPoint base, List<LogEntry> entries, byte @Nullable [] state) {}
