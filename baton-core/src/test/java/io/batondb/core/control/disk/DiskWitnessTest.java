package io.batondb.core.control.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.message.DiskHistory;
import io.batondb.core.message.DiskObservation;
import io.batondb.core.message.DiskRun;
import io.batondb.core.message.PeerMessage;
import io.batondb.protocol.Json;
import io.batondb.protocol.cluster.ServerInfo;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DiskWitnessTest {
  private static final int SERVER_ID = 2;
  private static final long DISK_ID = 7;
  private static final ServerInfo WITNESS =
      new ServerInfo(1, "a", "east", "a", "a:1", "http://a:2");

  /** A disk whose content is the list of its writes, each of which is unique. */
  private record ModelDisk(DiskHistory history, List<Long> writes) {
    ModelDisk startRun(long startCount) {
      var run = new DiskRun(startCount, startCount, writes.size());
      return new ModelDisk(history.withRun(run), writes).appendWrite(-startCount);
    }

    ModelDisk appendWrite(long write) {
      var next = new ArrayList<>(writes);
      next.add(write);
      return new ModelDisk(history, next);
    }
  }

  @Test
  void recordOfAReleaseWithoutRunsMayFollowAKnownRun() {
    var history = new DiskHistory(DISK_ID, List.of(new DiskRun(1, 1, 10), new DiskRun(2, 2, 30)));

    assertThat(history.isBehind(new DiskObservation(DISK_ID, 0, 0, 30))).isFalse();
    assertThat(history.isBehind(new DiskObservation(DISK_ID, 0, 0, 31))).isTrue();
  }

  static IntStream generateSeeds() {
    return IntStream.range(0, 20);
  }

  /** The witness sees only some runs, of a disk that is restored from any of its earlier states. */
  @ParameterizedTest
  @MethodSource("generateSeeds")
  void runIsAdmittedIfAndOnlyIfTheDiskHasEveryObservedWrite(int seed) {
    var random = new SplittableRandom(seed);
    for (int trial = 0; trial < 200; trial++) {
      var witness = new DiskWitness(_ -> List.of());
      var disk = new ModelDisk(new DiskHistory(DISK_ID, List.of()), List.of());
      var copies = new ArrayList<>(List.of(disk));
      List<Long> observedWrites = List.of();
      for (int startCount = 1; startCount < DiskHistory.MAX_RUN_COUNT; startCount++) {
        disk =
            (random.nextInt(3) == 0 ? copies.get(random.nextInt(copies.size())) : disk)
                .startRun(startCount);
        boolean admitted = false;
        if (random.nextBoolean()) {
          admitted = witness.admitRun(createHello(disk.history())) == null;
          assertThat(admitted).isEqualTo(disk.writes().containsAll(observedWrites));
        }
        for (int count = random.nextInt(1, 5); count > 0; count--) {
          copies.add(disk);
          disk = disk.appendWrite(random.nextLong(1, Long.MAX_VALUE));
          if (admitted) {
            witness.recordSequence(SERVER_ID, disk.writes().size());
            observedWrites = disk.writes();
          }
        }
      }
    }
  }

  @Test
  void intactDiskIsAdmittedAfterMoreRunsThanItsHistoryHolds() {
    var witness = new DiskWitness(_ -> List.of());
    ModelDisk disk = new ModelDisk(new DiskHistory(DISK_ID, List.of()), List.of()).startRun(1);
    witness.admitRun(createHello(disk.history()));
    witness.recordSequence(SERVER_ID, 1);
    for (int startCount = 2; startCount < 3 * DiskHistory.MAX_RUN_COUNT; startCount++) {
      disk = disk.startRun(startCount);
    }

    assertThat(disk.history().runs()).hasSize(DiskHistory.MAX_RUN_COUNT);
    assertThat(witness.admitRun(createHello(disk.history()))).isNull();
  }

  @Test
  void laterRunOnAnotherDiskSupersedesAnEarlierOne() {
    var witness = new DiskWitness(_ -> List.of());
    PeerMessage.Hello original =
        createHello(new DiskHistory(DISK_ID, List.of(new DiskRun(10, 1, 0))));
    PeerMessage.Hello newcomer = createHello(new DiskHistory(8, List.of(new DiskRun(11, 2, 0))));
    witness.admitRun(original);

    assertThat(witness.admitRun(newcomer)).isNull();

    assertThat(witness.isLatest(original)).isFalse();
    assertThat(witness.admitRun(original)).isEqualTo(new DiskObservation(8, 11, 2, 0));
    assertThat(witness.isLatest(newcomer)).isTrue();
  }

  @Test
  void emptyDisksDoNotEvictTheOneWithTheData() {
    var witness = new DiskWitness(_ -> List.of());
    for (int count = 1; count < 100; count++) {
      witness.admitRun(createHello(new DiskHistory(count, List.of(new DiskRun(count, count, 0)))));
      witness.recordSequence(SERVER_ID, count == 3 ? 1_000_000 : count);
    }

    assertThat(witness.getObservations(SERVER_ID))
        .hasSize(DiskObservation.MAX_COUNT + 1)
        .contains(new DiskObservation(3, 3, 3, 1_000_000));
  }

  @Test
  void recordWithoutARunIsComparedByItsSequence() {
    byte[] encoded =
        "{\"diskId\":7,\"generation\":1,\"durableSequence\":50}".getBytes(StandardCharsets.UTF_8);
    DiskObservation observation =
        Json.decode(encoded, ServerRecord.class).listObservations().getFirst();

    assertThat(new DiskHistory(DISK_ID, List.of(new DiskRun(1, 1, 50))).isBehind(observation))
        .isFalse();
    assertThat(new DiskHistory(DISK_ID, List.of(new DiskRun(1, 1, 49))).isBehind(observation))
        .isTrue();
  }

  private static PeerMessage.Hello createHello(DiskHistory history) {
    return new PeerMessage.Hello("pair", SERVER_ID, history, 1, WITNESS, null);
  }
}
