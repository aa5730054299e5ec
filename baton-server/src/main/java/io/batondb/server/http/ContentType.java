package io.batondb.server.http;

import io.batondb.protocol.Diagnostics;
import io.netty.handler.codec.http.HttpUtil;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Objects;

/**
 * The {@code Content-Type} of a request.
 *
 * @param mediaType in lower case; empty without the header
 * @param charset UTF-8 unless the header names another
 */
record ContentType(String mediaType, Charset charset) {
  static ContentType fromHeaders(Request request) {
    String header = Objects.requireNonNullElse(request.findHeader("Content-Type"), "");
    return new ContentType(
        header.split(";", 2)[0].strip().toLowerCase(Locale.ROOT), parseCharset(header));
  }

  private static Charset parseCharset(String header) {
    CharSequence name = HttpUtil.getCharsetAsSequence(header);
    try {
      return name == null
          ? StandardCharsets.UTF_8
          : Charset.forName(name.toString().replace("\"", "").strip());
    } catch (IllegalArgumentException e) {
      throw new HttpException(
          HttpException.Kind.UNSUPPORTED_MEDIA_TYPE,
          "charset=%s in Content-Type is unknown; send UTF-8"
              .formatted(Diagnostics.describeValue(name)));
    }
  }

  /** Returns the refusal of this media type. */
  HttpException createRefusal(String expected) {
    return new HttpException(
        HttpException.Kind.UNSUPPORTED_MEDIA_TYPE,
        "Content-Type=%s must be %s".formatted(Diagnostics.describeValue(mediaType), expected));
  }
}
