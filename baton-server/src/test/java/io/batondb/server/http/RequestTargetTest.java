package io.batondb.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.batondb.protocol.BatonException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTargetTest {
  @Test
  void encodedTextRoundTripsInPathAndQuery() {
    var random = new SplittableRandom(1);
    int[] alphabet = "a/?&=%+ ;.#\0é日😀".codePoints().toArray();
    for (int trial = 0; trial < 1000; trial++) {
      String text =
          random
              .ints(random.nextInt(1, 8), 0, alphabet.length)
              .mapToObj(index -> Character.toString(alphabet[index]))
              .collect(Collectors.joining());
      String encoded = URLEncoder.encode(text, StandardCharsets.UTF_8);
      RequestTarget target =
          RequestTarget.parse("/rows/" + encoded.replace("+", "%20") + "?from=" + encoded);
      assertThat(target.segments()).containsExactly("rows", text);
      assertThat(target.findValue("from")).isEqualTo(text);
    }
  }

  @Test
  void plusAndEmptySegmentsAreLiteralInThePath() {
    RequestTarget target = RequestTarget.parse("http://localhost:1/a+b//?from=&to=1&to=2");
    assertThat(target.segments()).containsExactly("a+b", "", "");
    assertThat(target.findValue("from")).isNull();
    assertThat(target.getValues("to", _ -> false)).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/%", "/%4", "/%zz", "/%ff", "/%c3", "/a?b=%e9"})
  void malformedEncodingIsRefused(String uri) {
    assertThatThrownBy(() -> RequestTarget.parse(uri))
        .isInstanceOf(BatonException.class)
        .hasMessageContaining("percent-encoded UTF-8");
  }

  @Test
  void emptyValueAtTheEndIsKeptWhereItIsValid() {
    RequestTarget target = RequestTarget.parse("/a?to=&to=");
    assertThat(target.getValues("to", _ -> true)).containsExactly("", "");
    assertThat(target.getValues("to", index -> index == 0)).containsExactly("");
    assertThat(target.getValues("to", _ -> false)).isEmpty();
  }
}
