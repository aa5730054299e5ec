package io.batondb.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.storage.files.FullDiskRetry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StateSegmentTest {
  @Test
  void heapThatIsTooSmallForTheStatesIsRefusedWithASufficientSize() throws IOException {
    var files = new RunFiles(new MemoryRunDirectory());
    try (var file = new RunFileWriter(files, new FullDiskRetry(), RunFileWriter.Throttle.NONE);
        var cache = new IndexCache(1)) {
      Run run =
          StateSegment.writeStates(
              new RunWriter(file), Map.of(0, new byte[1 << 20], -1, new byte[3 << 20]), 1);
      file.finishFile();
      var view = new RunView(List.of(run), cache);

      // A CorruptRowStoreException would quarantine the directory.
      assertThatThrownBy(() -> StateSegment.readStates(view, Path.of("rows"), 1 << 20))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("-Xmx9m");
      assertThat(StateSegment.readStates(view, Path.of("rows"), 8 << 20)).containsOnlyKeys(0, -1);
    }
  }
}
