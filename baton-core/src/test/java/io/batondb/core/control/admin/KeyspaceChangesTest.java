package io.batondb.core.control.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.Json;
import io.batondb.protocol.schema.Catalog;
import io.batondb.protocol.schema.CatalogDelta;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.ColumnType;
import io.batondb.protocol.schema.QualifiedName;
import io.batondb.protocol.schema.TableSchema;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyspaceChangesTest {
  private static final Catalog EMPTY = new Catalog("pair", 1, 1, List.of());
  private static final TableSchema SCHEMA =
      new TableSchema(List.of(new Column("id", ColumnType.INT)), "id", List.of());

  private final CatalogEditor editor = new CatalogEditor(EMPTY);

  @Test
  void keyspacesSurviveADeltaAndItsEncoding() {
    editor.createKeyspace("created");
    editor.createTable("implied.items", SCHEMA, 1, 10);
    Catalog next = editor.buildCatalog(0);
    assertThat(next.listKeyspaces()).containsExactly("baton", "created", "implied");
    CatalogDelta delta =
        Json.decode(Json.encode(CatalogDelta.between(EMPTY, next)), CatalogDelta.class);
    assertThat(delta.applyTo(EMPTY)).isEqualTo(next);
  }

  @Test
  void keyspaceIsDroppedOnlyWithoutTables() {
    editor.createKeyspace("shop");
    editor.createTable("shop.items", SCHEMA, 1, 10);
    assertThatThrownBy(() -> editor.dropKeyspace("shop")).hasMessageContaining("table=shop.items");
    editor.purgeTable(1);
    editor.dropKeyspace("shop");
    assertThat(editor.buildCatalog(0).listKeyspaces()).containsExactly("baton");
  }

  @Test
  void keyspacesAreBounded() {
    for (int index = 0; index < 256; index++) {
      editor.createKeyspace("k" + index);
    }
    editor.createKeyspace("k0");
    assertThatThrownBy(() -> editor.createKeyspace("other")).hasMessageContaining("256");
  }

  @ParameterizedTest
  @CsvSource({
    "scans, baton, scans",
    "shop.items, shop, items",
    "shop.a.b, shop, a.b",
    "shop., baton, shop.",
    "a-b.c, baton, a-b.c",
    "baton.scans, baton, baton.scans",
    "system.local, baton, system.local",
    "restoring.1.scans, baton, restoring.1.scans"
  })
  void everyTableHasOneQualifiedName(String name, String keyspace, String table) {
    assertThat(QualifiedName.fromCatalogName(name)).isEqualTo(new QualifiedName(keyspace, table));
    assertThat(new QualifiedName(keyspace, table).toCatalogName()).isEqualTo(name);
  }
}
