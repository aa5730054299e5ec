package io.batondb.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.BatonException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigFilesTest {
  private static final String SERVER =
      """
      name: east-1
      address: 127.0.0.1:7100
      httpAddress: 127.0.0.1:7101
      dataDirectory: data
      roleStore:
        members: [127.0.0.1:2181, "[::1]:2182"]
        rootPath: /baton/orders
      """;

  @TempDir Path directory;

  @Test
  void appliesDefaultsAndResolvesRelativePaths() throws IOException {
    ServerConfig config = readServer(SERVER);
    assertThat(config.dataDirectory()).isEqualTo(directory.resolve("data"));
    assertThat(config.addressMap()).isEmpty();
    assertThat(config.roleStore().nearMembers()).isEmpty();
    assertThat(config.getIoThreadCount(2)).isZero();
    assertThat(config.getIoThreadCount(16)).isEqualTo(5);
  }

  @Test
  void resolvesAnAliasToTheValueOfItsAnchor() throws IOException {
    String text = SERVER.replace("east-1", "&server east-1").replace(": data", ": *server");
    assertThat(readServer(text).dataDirectory()).isEqualTo(directory.resolve("east-1"));
  }

  @Test
  void takesValuesOfEveryTypeFromTheEnvironment() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("server.yaml"),
            """
            # ${UNSET} in a comment is ignored.
            name: ${NAME}
            address: ${HOST}:7100
            httpAddress: ${HOST}:${HTTP_PORT:-7101}
            dataDirectory: ${DATA}/$${NAME}
            ioThreads: ${THREAD_COUNT}
            anonymousMonitoring: ${ANONYMOUS}
            addressMap: {"a:1": "${HOST}:9"}
            roleStore: {members: ["${HOST}:2181"], rootPath: /baton}
            """);
    String dataDirectory = "/data #1\nname: ${HOST}";
    var environment =
        Map.of(
            "NAME",
            "007",
            "HOST",
            "east.example",
            "DATA",
            dataDirectory,
            "THREAD_COUNT",
            "7",
            "ANONYMOUS",
            "true");

    ServerConfig config = ConfigFiles.read(file, ServerConfig.class, environment);

    assertThat(config.name()).isEqualTo("007");
    assertThat(config.httpAddress()).isEqualTo("east.example:7101");
    assertThat(config.dataDirectory()).isEqualTo(Path.of(dataDirectory, "${NAME}"));
    assertThat(config.getIoThreadCount(2)).isEqualTo(7);
    assertThat(config.anonymousMonitoring()).isTrue();
    assertThat(config.addressMap()).isEqualTo(Map.of("a:1", "east.example:9"));
    assertThat(config.roleStore().members()).containsExactly("east.example:2181");
  }

  @Test
  void readsWhatItWrites() {
    var access = new RoleStoreAccess(List.of("a:1", "b:1"), List.of("b:1"), "/baton");
    var addressMap = Map.of("a:1", "127.0.0.1:9");
    var member = new RoleStoreConfig.Member(1, "a:1", "a:2", "a:3");
    var server = new PairConfig.Server("007", "east", null, "c:1", "c:2");
    Path file = directory.resolve("config.yaml");
    for (Record config :
        List.of(
            new ServerConfig("007", "c:1", "c:2", directory, access, addressMap, 0),
            new RoleStoreConfig(1, List.of(member), directory.resolve("${a}"), addressMap),
            new PairConfig("orders", "east", null, access, List.of(server), Map.of()))) {
      ConfigFiles.write(file, config);
      assertThat(ConfigFiles.read(file, config.getClass())).isEqualTo(config);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          name: east-1        | ''                              | name is missing
          east-1              | a/b                             | invalid server name .a/b
          127.0.0.1:7100      | localhost                       | address=localhost must be host:port
          :7101               | :70000                          | httpAddress=127.0.0.1:70000
          :7101               | :7100                           | address=127.0.0.1:7100 appears twice
          dataDirectory:      | dataDir:                        | dataDirectory
          ': data'            | ': " "'                         | dataDirectory: path=" " is blank
          ': data'            | ': ~/data'                      | dataDirectory: .* is not expanded
          ': data'            | ': *absent'                     | absent
          ': data'            | ': ${BATON_UNSET}'              | dataDirectory: .*BATON_UNSET.* is not set
          /baton/orders       | baton                           | roleStore: rootPath=baton
          /baton/orders       | /zookeeper                      | roleStore: rootPath=/zookeeper
          127.0.0.1:2181      | null                            | roleStore: an element of members is missing
          orders              | orders;  nearMembers: [x:1]     | roleStore: nearMembers=x:1
          orders              | orders;  member: x:1            | roleStore.member: unknown key
          orders              | orders;ioThreads: -1            | ioThreads=-1 must be from 0
          orders              | orders;ioThreads: many          | ioThreads: .*"many"
          orders              | orders;ioThreads: 1.5           | ioThreads: .*1.5
          orders              | 'orders;snapshotBytesPerSecond: 9' | snapshotBytesPerSecond=9 must be at least 1048576
          orders              | orders;name: other              | Duplicate.*name
          orders              | 'orders;addressMap: {a:1: b}'   | addressMap\\[a:1]=b
          """)
  void namesKeyAndValueInErrors(String original, String replacement, String expectedPattern) {
    String text = SERVER.replace(original, replacement.replace(';', '\n'));
    assertThatThrownBy(() -> readServer(text))
        .isInstanceOf(BatonException.class)
        .hasMessageMatching("(?s).*server.yaml: .*" + expectedPattern + ".*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "[1]", "a: [", "\t\0"})
  void rejectsFileThatIsNotAMapping(String text) {
    assertThatThrownBy(() -> readServer(text))
        .isInstanceOf(BatonException.class)
        .hasMessageContaining("server.yaml");
  }

  @Test
  void rejectsMissingFileAndUnknownMemberId() {
    assertThatThrownBy(() -> ConfigFiles.read(directory.resolve("absent.yaml"), PairConfig.class))
        .hasMessageContaining("absent.yaml: cannot read");
    var members = List.of(new RoleStoreConfig.Member(1, "a:1", "a:2", "a:3"));
    assertThatThrownBy(() -> new RoleStoreConfig(2, members, directory, Map.of()))
        .hasMessage("id=2 is not one of the members' ids [1]");
  }

  private ServerConfig readServer(String text) throws IOException {
    return ConfigFiles.read(
        Files.writeString(directory.resolve("server.yaml"), text), ServerConfig.class);
  }
}
