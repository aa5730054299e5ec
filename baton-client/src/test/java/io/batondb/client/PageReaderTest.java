package io.batondb.client;

import static io.batondb.client.FakePair.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.protocol.ErrorCode;
import org.junit.jupiter.api.Test;

class PageReaderTest {
  @Test
  void readWhoseRowsExhaustTheHeapFails() {
    ClientFixture fixture = ClientFixture.createConnected(1, null);
    ClientCore exhausted =
        fixture.core.withPageBudget(byteCount -> {
          throw new OutOfMemoryError("Java heap space");
        });

    var page = exhausted.scan(TABLE, ReadOptions.STRONG);

    assertThat(fixture.awaitFailure(page).getCode()).isEqualTo(ErrorCode.OVERLOADED);
  }
}
