package io.batondb.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HashSliceTest {
  @Test
  void parcelIdIsTheFirstExtensionInTheSlice() {
    var slice = new HashSlice(7, 200, 1024);
    for (int number = 0; number < 200; number++) {
      String baseId = "HM" + number;
      Stream<String> extensions =
          IntStream.iterate(0, suffix -> suffix + 1).mapToObj(suffix -> baseId + suffix);

      assertThat(
              Stream.concat(Stream.of(baseId), extensions)
                  .filter(slice::containsParcel)
                  .findFirst())
          .contains(slice.findParcelId(baseId));
    }
  }
}
