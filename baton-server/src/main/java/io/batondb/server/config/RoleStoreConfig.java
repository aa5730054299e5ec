package io.batondb.server.config;

import io.batondb.protocol.BatonException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one member of the embedded ZooKeeper ensemble.
 *
 * @param id the id of this member
 * @param members all members, this one included; equal in every member's file
 * @param addressMap replaces another member's quorum or election address before it is dialed
 * @param tlsDirectory this member's certificate; null for plaintext
 */
public record RoleStoreConfig(
    int id,
    List<Member> members,
    Path dataDirectory,
    Map<String, String> addressMap,
    @Nullable Path tlsDirectory) {
  // ZooKeeper puts the id in the high byte of session ids, and reserves 255.
  private static final int MAX_ID = 254;

  public RoleStoreConfig {
    members = ConfigChecks.copyNonEmpty("members", members);
    ConfigChecks.requireDistinct("id", members.stream().map(Member::id));
    ConfigChecks.requireDistinct(
        "address", members.stream().flatMap(member -> member.getAddresses().stream()));
    findMember(members, id);
    ConfigChecks.requirePresent("dataDirectory", dataDirectory);
    addressMap = ConfigChecks.copyAddressMap(addressMap);
  }

  /** Creates a configuration without TLS. */
  public RoleStoreConfig(
      int id, List<Member> members, Path dataDirectory, Map<String, String> addressMap) {
    this(id, members, dataDirectory, addressMap, null);
  }

  public Member getSelf() {
    return findMember(members, id);
  }

  private static Member findMember(List<Member> members, int id) {
    return members.stream()
        .filter(member -> member.id() == id)
        .findFirst()
        .orElseThrow(() ->
            BatonException.invalid(
                "id=%d is not one of the members' ids %s",
                id, members.stream().map(Member::id).toList()));
  }

  /**
   * One member. It binds these three {@code host:port} addresses.
   *
   * @param clientAddress for servers and {@code init}
   * @param quorumAddress for followers, while this member leads
   * @param electionAddress for leader election
   */
  public record Member(int id, String clientAddress, String quorumAddress, String electionAddress) {
    public Member {
      ConfigChecks.requireRange("id", id, 1, MAX_ID);
      ConfigChecks.requireAddress("clientAddress", clientAddress);
      ConfigChecks.requireAddress("quorumAddress", quorumAddress);
      ConfigChecks.requireAddress("electionAddress", electionAddress);
    }

    public List<String> getAddresses() {
      return List.of(clientAddress, quorumAddress, electionAddress);
    }
  }
}
