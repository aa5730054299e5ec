package audit;

import audit.Request.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** Draws one worker's requests. Every written value is the id of its request. */
final class Generator {
  /** What a worker's interface can express. */
  enum Features {
    PLAIN,
    SINGLE_ROW_CONDITIONS,
    ALL
  }

  private static final int ROW_COUNT = 5;
  private static final Map<String, String> lastValues = new ConcurrentHashMap<>();

  private final String worker;
  private final Features features;
  final Random random;
  final int keysPerStep;
  private int requestCount;

  Generator(String worker, Features features, Recorder.Settings settings) {
    this.worker = worker;
    this.features = features;
    keysPerStep = settings.keysPerStep();
    random = new Random(settings.seed() * 1_000_003 + worker.hashCode());
  }

  String drawTable() {
    return random.nextInt(5) == 0 ? "events" : "items";
  }

  /** The hot keys change every 10 s, so that no later write hides the loss of an earlier one. */
  String drawKey() {
    long period = System.currentTimeMillis() / 10_000;
    long age = random.nextInt(20) == 0 ? random.nextInt(12) : 0;
    int rank = (int) (Math.pow(random.nextDouble(), 3) * 200);
    return "k%d-%d".formatted(period - age, rank + 200 * random.nextInt(keysPerStep));
  }

  Request drawRequest(String table, String key) {
    String id = worker + "." + requestCount++;
    if (features != Features.PLAIN && random.nextInt(100) < 35) {
      return new Request(id, table, key, List.of(), random.nextInt(5) == 0);
    }
    boolean updates = features != Features.PLAIN && table.equals("items");
    int draw = random.nextInt(100);
    long sortKey = random.nextInt(ROW_COUNT);
    var mutations = new ArrayList<Mutation>();
    if (draw < 6) {
      long end = sortKey + 1 + random.nextInt(3);
      mutations.add(new Mutation("range", sortKey, end, Map.of(), null));
    } else if (draw < 24) {
      boolean mixed = updates && features == Features.ALL && random.nextBoolean();
      for (int i = 0, count = 2 + random.nextInt(2); i < count; i++) {
        long row = (sortKey + i) % ROW_COUNT;
        mutations.add(
            mixed ? drawMutation(id, table, key, row, true) : createPut(id, table, row, null));
      }
    } else {
      mutations.add(drawMutation(id, table, key, sortKey, updates));
    }
    for (Mutation mutation : mutations) {
      if (mutation.condition() == null && mutation.columns().containsKey("a")) {
        lastValues.put(table + key + "/" + mutation.sortKey(), id);
      }
    }
    return new Request(id, table, key, mutations, false);
  }

  private Mutation drawMutation(String id, String table, String key, long row, boolean updates) {
    String condition = null;
    if (updates && random.nextInt(3) == 0) {
      String lastValue = lastValues.getOrDefault(table + key + "/" + row, "absent");
      condition = List.of("absent", "exists", lastValue, lastValue).get(random.nextInt(4));
    }
    int draw = random.nextInt(100);
    if ("absent".equals(condition)) {
      return createPut(id, table, row, condition);
    } else if (draw < 15) {
      return new Mutation("delete", row, 0, Map.of(), condition);
    } else if (updates && draw < 55) {
      return new Mutation("patch", row, 0, Map.of(random.nextBoolean() ? "a" : "b", id), condition);
    }
    return createPut(id, table, row, condition);
  }

  private Mutation createPut(String id, String table, long row, String condition) {
    long eventMillis = (System.currentTimeMillis() - 600 - random.nextInt(3_000)) / 50 * 50;
    Map<String, Object> columns =
        table.equals("events")
            ? Map.of("a", id, "b", id, "at", eventMillis)
            : Map.of("a", id, "b", id);
    return new Mutation("put", row, 0, columns, condition);
  }
}
