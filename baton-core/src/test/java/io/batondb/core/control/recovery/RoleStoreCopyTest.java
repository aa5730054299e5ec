package io.batondb.core.control.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.control.metadata.Documents;
import io.batondb.core.node.ServerFixture;
import io.batondb.protocol.schema.Catalog;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoleStoreCopyTest {
  @Test
  void restoredCatalogIsNewerThanTheChangesThatTheCopiesLack() {
    var server = new ServerFixture();
    long lostVersion = server.metadata.getCatalog().version() + 100;

    RoleStoreCopy merged =
        RoleStoreCopy.mergeCopies(
            List.of(RoleStoreCopy.create("server-1", server.metadata.listDocuments())));

    assertThat(merged.decodeDocument(Documents.CATALOG, Catalog.class).version())
        .isGreaterThan(lostVersion);
  }
}
