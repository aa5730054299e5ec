package io.batondb.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HashSliceTest {
  @Test
  void parcelIdExtendsItsBaseAndIsInTheSlice() {
    var slice = new HashSlice(7, 200, 1024);
    for (int number = 0; number < 200; number++) {
      String baseId = "HM" + number;
      assertThat(slice.findParcelId(baseId)).startsWith(baseId).matches(slice::containsParcel);
    }
  }
}
