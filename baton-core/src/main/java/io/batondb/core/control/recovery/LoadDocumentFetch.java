package io.batondb.core.control.recovery;

import io.batondb.core.control.ControlContext;
import io.batondb.core.control.PeerPoll;
import io.batondb.core.control.metadata.CachedDocument;
import io.batondb.core.control.metadata.MetadataCache;
import io.batondb.core.control.port.RoleStore;
import io.batondb.core.message.DocumentCopy;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.cluster.ServerInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;

/**
 * Fetches the peers' load records and shards of retired loads for one restore of the role store.
 * Heartbeats spread only the latest changes, so a server that was cut off may lack any of them.
 */
final class LoadDocumentFetch {
  private static final int PAGE_DOCUMENT_COUNT = 1024;

  private final PeerPoll<PeerMessage.CopyList, SortedMap<Integer, PeerMessage.CopyList>> poll;
  private final MetadataCache metadata;
  private final MergedDocuments documents = new MergedDocuments();

  /** The servers that have responded to every request. */
  private final Set<Integer> serverIds = new HashSet<>();

  private String lastPath = "";

  LoadDocumentFetch(ControlContext context) {
    metadata = context.metadata();
    metadata.getTopology().servers().stream().map(ServerInfo::id).forEach(serverIds::add);
    poll =
        new PeerPoll<>(
            context,
            requestId -> new PeerMessage.CopyListRequest(requestId, null, lastPath),
            requestId -> new PeerMessage.CopyList(requestId, 0, List.of(), null, null),
            Function.identity());
  }

  /** Returns the page of load documents that follows {@code lastPath}, in the order of paths. */
  static List<DocumentCopy> listPage(MetadataCache metadata, String lastPath) {
    return metadata.listLoadDocuments().stream()
        .filter(document -> document.path().compareTo(lastPath) > 0)
        .sorted(Comparator.comparing(CachedDocument::path))
        .limit(PAGE_DOCUMENT_COUNT)
        .map(CachedDocument::encode)
        .map(document -> new DocumentCopy(document.path(), document.version(), document.data()))
        .toList();
  }

  void fetchPages(Runnable onFinished) {
    poll.collectResult(responses -> {
      serverIds.retainAll(responses.keySet());
      var endPaths = new ArrayList<String>();
      for (PeerMessage.CopyList response : responses.values()) {
        List<DocumentCopy> page = Objects.requireNonNullElse(response.loadDocuments(), List.of());
        documents.addDocuments(
            page.stream()
                .map(copy -> new RoleStore.Document(copy.path(), copy.version(), copy.data()))
                .toList());
        if (page.size() >= PAGE_DOCUMENT_COUNT) {
          endPaths.add(page.getLast().path());
        }
      }
      if (endPaths.isEmpty()) {
        onFinished.run();
      } else {
        lastPath = endPaths.stream().min(Comparator.naturalOrder()).orElseThrow();
        fetchPages(onFinished);
      }
    });
  }

  void receiveResponse(int serverId, PeerMessage.CopyList response) {
    poll.receiveResponse(serverId, response.requestId(), response);
  }

  /** Returns whether every server that has responded to {@code survey} has sent all its pages. */
  boolean hasAllPages(Survey survey) {
    return metadata.getTopology().servers().stream()
        .map(ServerInfo::id)
        .filter(survey::hasResponded)
        .allMatch(serverIds::contains);
  }

  /** Returns {@code copy} merged with the fetched documents. */
  RoleStoreCopy mergeWithCopy(RoleStoreCopy copy) {
    documents.addDocuments(copy.documents());
    return new RoleStoreCopy(copy.serverNames(), documents.listDocuments());
  }
}
