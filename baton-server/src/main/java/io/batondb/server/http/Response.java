package io.batondb.server.http;

import io.batondb.protocol.Json;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** A complete response. */
record Response(int status, String contentType, byte[] body, Map<String, String> headers) {
  static Response ofJson(int status, Object value) {
    byte[] json = Json.encode(value);
    byte[] body = Arrays.copyOf(json, json.length + 1);
    body[json.length] = '\n';
    return new Response(status, "application/json", body, Map.of());
  }

  static Response ofJson(Object value) {
    return ofJson(200, value);
  }

  Response withHeader(String name, String value) {
    var extended = new LinkedHashMap<>(headers);
    extended.put(name, value);
    return new Response(status, contentType, body, extended);
  }
}
