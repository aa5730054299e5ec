package io.batondb.producer;

import io.batondb.protocol.Message;
import io.batondb.protocol.cluster.PairView;
import io.batondb.protocol.runtime.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which pair a new router's seeds mean, because a stale seed may lead to another one.
 *
 * <p>Each endpoint of a seed is one vote: for the pair that has answered there, or else for each
 * pair whose topology lists it. A majority decides at once. Otherwise the pair with the most votes
 * is selected once the other endpoints have failed or {@link #ANSWER_TIMEOUT} has passed. One vote
 * against several endpoints suffices only if the pair's name or a certificate confirms it.
 */
final class PairSelection {
  static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(1);

  private final Map<String, List<String>> endpointsBySeed = new LinkedHashMap<>();
  private final Map<String, ViewTracker> answersByEndpoint = new TreeMap<>();
  private @Nullable String expectedPairName;

  private record Candidate(PairView view, long voteCount) {}

  /** A seed counts as one endpoint until {@link #setEndpoints}. */
  PairSelection(List<String> seeds) {
    seeds.forEach(seed -> endpointsBySeed.put(seed, List.of(seed)));
  }

  void requirePairName(String pairName) {
    expectedPairName = pairName;
  }

  /** See {@link Transport#resolveEndpoints}. */
  void setEndpoints(String seed, List<String> endpoints) {
    endpointsBySeed.put(seed, endpoints);
  }

  /** Takes a push that has arrived from {@code endpoint}. */
  void recordPush(String endpoint, Message message) {
    ViewTracker answer = answersByEndpoint.get(endpoint);
    if (answer == null || answer.findMismatch(message) != null) {
      answer = new ViewTracker();
      answersByEndpoint.put(endpoint, answer);
    }
    answer.mergeDocument(message);
  }

  /** Returns the documents that have arrived from {@code endpoint}. */
  List<Message> getDocuments(String endpoint) {
    ViewTracker answer = answersByEndpoint.get(endpoint);
    return answer == null ? List.of() : answer.getDocuments();
  }

  /**
   * Returns the view of the selected pair, or null while there is none.
   *
   * @param waitEnded whether no further answer is expected
   * @param authenticated whether each server that answers has accepted a certificate for its pair
   */
  @Nullable PairView selectPair(boolean waitEnded, boolean authenticated) {
    List<Candidate> candidates =
        listCandidates().stream()
            .filter(candidate ->
                expectedPairName == null
                    || expectedPairName.equals(candidate.view().roles().pairName()))
            .toList();
    if (candidates.isEmpty()) {
      return null;
    }
    Candidate best = candidates.get(0);
    if (candidates.size() > 1 && candidates.get(1).voteCount() == best.voteCount()) {
      return null;
    }
    int endpointCount = listEndpoints().size();
    boolean confirmed =
        best.voteCount() > 1 || endpointCount <= 2 || authenticated || expectedPairName != null;
    return 2 * best.voteCount() > endpointCount || (waitEnded && confirmed) ? best.view() : null;
  }

  /** Returns why no pair is selected although a seed has answered, or null if none has. */
  @Nullable String describeProblem() {
    String answers =
        answersByEndpoint.keySet().stream()
            .filter(endpoint -> findAnswer(endpoint) != null)
            .map(endpoint -> {
              var roles = Objects.requireNonNull(findAnswer(endpoint)).roles();
              return "address=%s has pair=%s (pairId=%s)"
                  .formatted(endpoint, roles.pairName(), roles.pairId());
            })
            .collect(Collectors.joining(", "));
    if (answers.isEmpty()) {
      return null;
    }
    return expectedPairName != null
        ? "the seeds do not identify one pair=%s: %s".formatted(expectedPairName, answers)
        : "the %d seed addresses do not identify one pair: %s; remove stale seeds, or set 'pair' to the expected name"
            .formatted(listEndpoints().size(), answers);
  }

  /** Returns the pairs that have answered, with the most votes first. */
  private List<Candidate> listCandidates() {
    var viewsByPairId = new TreeMap<String, PairView>();
    answersByEndpoint.keySet().stream()
        .map(this::findAnswer)
        .filter(Objects::nonNull)
        .forEach(view -> viewsByPairId.putIfAbsent(view.roles().pairId(), view));
    return viewsByPairId.values().stream()
        .map(view ->
            new Candidate(
                view, listEndpoints().stream().filter(endpoint -> isVote(endpoint, view)).count()))
        .sorted(Comparator.comparingLong(Candidate::voteCount).reversed())
        .toList();
  }

  private boolean isVote(String endpoint, PairView view) {
    PairView answer = findAnswer(endpoint);
    if (answer != null) {
      return answer.roles().pairId().equals(view.roles().pairId());
    }
    List<String> aliases = List.of(endpoint.split(Transport.ENDPOINT_SEPARATOR));
    return view.topology().servers().stream()
        .anyMatch(server -> aliases.contains(server.address()));
  }

  private @Nullable PairView findAnswer(String endpoint) {
    ViewTracker answer = answersByEndpoint.get(endpoint);
    return answer == null ? null : answer.getView();
  }

  List<String> listEndpoints() {
    return endpointsBySeed.values().stream().flatMap(Collection::stream).distinct().toList();
  }
}
