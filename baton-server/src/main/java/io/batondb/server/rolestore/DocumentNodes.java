package io.batondb.server.rolestore;

import io.batondb.core.control.port.RoleStore;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * Maps documents to ZooKeeper nodes. Every document is a direct child of {@code rootPath}, with a
 * colon for each slash of its path, so a transaction never has to create a parent first. A
 * document's version is its node's version plus 1.
 */
record DocumentNodes(String rootPath, RoleStoreLogin login) {
  /** ZooKeeper reads version -1 as "any", so version 0 is mapped to one that no node reaches. */
  private static final int UNREACHABLE_VERSION = Integer.MAX_VALUE;

  String getNodePath(String path) {
    return rootPath + "/" + URLEncoder.encode(path, StandardCharsets.UTF_8).replace("%2F", ":");
  }

  /** Returns the path of the document in {@code node}, a node's name or absolute path. */
  static String getDocumentPath(String node) {
    return URLDecoder.decode(
        node.substring(node.lastIndexOf('/') + 1).replace(":", "%2F"), StandardCharsets.UTF_8);
  }

  /** Returns whether the absolute path {@code node} holds a document of {@code directory}. */
  static boolean isInDirectory(String node, String directory) {
    return node.startsWith(directory + ":", node.lastIndexOf('/') + 1);
  }

  /** Returns {@code rootPath} and its ancestors, from the top down. */
  List<String> listRootAndAncestors() {
    return IntStream.rangeClosed(1, rootPath.length())
        .filter(end -> end == rootPath.length() || rootPath.charAt(end) == '/')
        .mapToObj(end -> rootPath.substring(0, end))
        .toList();
  }

  static RoleStore.Document createDocument(
      String path, @Nullable Stat stat, byte @Nullable [] data) {
    return new RoleStore.Document(
        path,
        stat == null ? 0 : stat.getVersion() + 1L,
        data == null ? new byte[0] : DocumentCompression.decompress(path, data));
  }

  Op convertOperation(RoleStore.Operation operation) {
    return switch (operation) {
      case RoleStore.Check check ->
          Op.check(getNodePath(check.path()), convertVersion(check.expectedVersion()));
      case RoleStore.Delete delete ->
          Op.delete(getNodePath(delete.path()), convertVersion(delete.expectedVersion()));
      case RoleStore.Put put when put.expectedVersion() == 0 ->
          Op.create(
              getNodePath(put.path()), put.data(), login.getDocumentAcl(), CreateMode.PERSISTENT);
      case RoleStore.Put put ->
          Op.setData(getNodePath(put.path()), put.data(), convertVersion(put.expectedVersion()));
    };
  }

  private static int convertVersion(long version) {
    return version < 1 || version > UNREACHABLE_VERSION ? UNREACHABLE_VERSION : (int) (version - 1);
  }
}
