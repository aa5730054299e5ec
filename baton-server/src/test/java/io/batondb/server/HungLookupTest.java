package io.batondb.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.Message;
import io.batondb.protocol.message.AdminRequest;
import io.batondb.protocol.runtime.Connection;
import io.batondb.protocol.runtime.ConnectionListener;
import io.batondb.protocol.runtime.Lane;
import io.batondb.protocol.wire.MessageCodec;
import io.batondb.server.config.RoleStoreConfig;
import io.batondb.server.rolestore.RoleStoreMember;
import io.batondb.transport.NettyRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The name server of a dead site may be gone too. */
@Timeout(value = 100, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class HungLookupTest {
  @TempDir Path directory;

  @Test
  void hungLookupsDoNotDelayAConnectionToAnotherHost() {
    var received = new CompletableFuture<Message>();
    var listener =
        new ConnectionListener() {
          @Override
          public void onMessage(Connection connection, Message message) {
            received.complete(message);
          }

          @Override
          public void onClose(Connection connection) {}
        };
    var message = new AdminRequest.AwaitTransition("id");
    String address = allocateAddress("localhost");
    try (var runtime = NettyRuntime.create("test", MessageCodec.CLIENT, 0, Map.of())) {
      runtime.listen(address, listener);

      runtime
          .getScheduler()
          .execute(() -> {
            for (int index = 0; index < 100; index++) {
              runtime
                  .getTransport()
                  .connect("server" + index % 8 + HungLookups.DOMAIN + ":1", Lane.CLIENT, listener);
            }
            runtime.getTransport().connect(address, Lane.CLIENT, listener).send(message);
          });

      assertThat(received).succeedsWithin(Duration.ofSeconds(60)).isEqualTo(message);
      assertThat(Thread.getAllStackTraces().keySet())
          .filteredOn(thread -> thread.getName().startsWith("test-resolver"))
          .hasSizeLessThanOrEqualTo(9);
    }
  }

  @Test
  void twoMembersElectALeaderWhileLookupsOfTheThirdHang() {
    List<RoleStoreConfig.Member> members =
        List.of(
            createMember(1, "localhost"),
            createMember(2, "localhost"),
            createMember(3, "member" + HungLookups.DOMAIN));
    try (var second = startMember(2, members);
        var first = startMember(1, members)) {
      Conditions.waitUntil("a member leads", () -> first.isLeader() || second.isLeader());
    }
  }

  private static String allocateAddress(String host) {
    return TestAddresses.allocateAddress().replace("127.0.0.1", host);
  }

  private static RoleStoreConfig.Member createMember(int id, String host) {
    return new RoleStoreConfig.Member(
        id, allocateAddress(host), allocateAddress(host), allocateAddress(host));
  }

  private RoleStoreMember startMember(int id, List<RoleStoreConfig.Member> members) {
    var config = new RoleStoreConfig(id, members, directory.resolve("member" + id), Map.of());
    RoleStoreMember.initializeDirectory(config);
    return RoleStoreMember.start(config, true);
  }
}
