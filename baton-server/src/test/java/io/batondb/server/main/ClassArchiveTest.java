package io.batondb.server.main;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
  private static final long MEMORY_BYTES = 16L << 30;

  @TempDir Path directory;
  private Path jar;

  @BeforeEach
  void createJar() throws IOException {
    jar = Files.writeString(directory.resolve("server.jar"), "first release");
  }

  private List<String> createOptions(String... jvmOptions) {
    return ClassArchive.createOptions(directory, jar.toString(), List.of(jvmOptions), MEMORY_BYTES);
  }

  private static Path parsePath(String option) {
    return Path.of(option.substring(option.indexOf('=') + 1));
  }

  @Test
  void archiveIsUsedUntilTheJarsOrTheOptionsChange() throws IOException {
    Path archive = Files.createFile(parsePath(createOptions().getLast()));

    assertThat(createOptions()).contains("-XX:SharedArchiveFile=" + archive);
    assertThat(createOptions("-Xmx40g").getFirst()).startsWith(ClassArchive.CLASS_LIST_OPTION);
    Files.writeString(jar, "the second release");
    assertThat(createOptions().getFirst()).startsWith(ClassArchive.CLASS_LIST_OPTION);
  }

  @Test
  void classListsOfEarlyCrashesAreDeleted() throws IOException {
    Path oldList = parsePath(createOptions().getFirst());
    Path recentList = parsePath(createOptions().getFirst());
    Instant oldTime = Instant.now().minus(ClassArchive.TEMPORARY_FILE_RETENTION).minusSeconds(60);
    Files.setLastModifiedTime(oldList, FileTime.from(oldTime));
    Files.setLastModifiedTime(jar, FileTime.from(oldTime));

    createOptions();

    assertThat(oldList).doesNotExist();
    assertThat(List.of(recentList, jar)).allMatch(Files::exists);
  }

  @Test
  void unusableDirectorySmallMachineAndOwnOptionsGetNoArchive() {
    assertThat(ClassArchive.createOptions(directory.resolve("absent"), "", List.of(), MEMORY_BYTES))
        .isEmpty();
    assertThat(ClassArchive.createOptions(directory, "", List.of(), 1L << 30)).isEmpty();
    assertThat(createOptions("-Xshare:off")).isEmpty();
    assertThat(createOptions("-XX:AOTCache=own.aot")).isEmpty();
  }
}
