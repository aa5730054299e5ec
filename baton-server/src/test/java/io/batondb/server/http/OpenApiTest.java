package io.batondb.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.batondb.core.control.status.WriteHealth;
import io.batondb.producer.load.LoadProgress;
import io.batondb.protocol.Receipt;
import io.batondb.protocol.cluster.ServerInfo;
import io.batondb.protocol.schema.Column;
import io.batondb.protocol.schema.TableSchema;
import io.batondb.server.TestAddresses;
import io.batondb.server.config.RoleStoreAccess;
import io.batondb.server.config.ServerConfig;
import io.batondb.transport.TransportSecurity;
import io.swagger.v3.parser.OpenAPIV3Parser;
import io.swagger.v3.parser.core.models.ParseOptions;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Compares {@code docs/openapi.yaml} with the server's routes under {@code /v1}. */
class OpenApiTest {
  private static final Path FILE = Path.of("..", "docs", "openapi.yaml");
  private static final JsonNode DOCUMENT = new YAMLMapper().readTree(FILE);

  private record Operation(
      String method, List<String> segments, List<String> queryParameters, List<String> headers) {}

  @Test
  void documentIsValidOpenApi() throws IOException {
    String text = Files.readString(FILE);
    assertThat(findViolations(text)).isEmpty();
    assertThat(findViolations(text.replace("in: path", "in: nowhere"))).isNotEmpty();
  }

  private static List<String> findViolations(String text) {
    return new OpenAPIV3Parser().readContents(text, List.of(), new ParseOptions()).getMessages();
  }

  @Test
  void operationsAreTheRoutesOfTheServer() {
    List<Routes.Route> routes = listRoutes();
    var describedRoutes = new ArrayList<Routes.Route>();
    for (Operation operation : listOperations()) {
      List<Routes.Route> matches =
          routes.stream()
              .filter(route -> route.method().name().equalsIgnoreCase(operation.method()))
              .filter(route -> route.matchesPath(operation.segments()))
              .toList();
      assertThat(matches).as("the routes of %s", operation).hasSize(1);
      assertThat(operation.queryParameters())
          .as("the query parameters of %s", operation)
          .containsExactlyInAnyOrderElementsOf(matches.getFirst().inputs().parameters());
      assertThat(operation.headers())
          .as("the headers of %s", operation)
          .containsExactlyInAnyOrderElementsOf(matches.getFirst().inputs().headers());
      describedRoutes.addAll(matches);
    }
    assertThat(describedRoutes).as("the routes in docs/openapi.yaml").containsAll(routes);
  }

  @Test
  void schemasHaveTheFieldsOfTheBodies() {
    Map<String, Class<?>> bodies =
        Map.of(
            "Error", ErrorRenderer.ErrorBody.class,
            "Page", ReadEndpoints.PageBody.class,
            "SavedChunk", LoadEndpoints.SavedChunk.class,
            "LoadProgress", LoadProgress.class,
            "Receipt", Receipt.class,
            "Column", Column.class,
            "TableSchema", TableSchema.class);
    bodies.forEach((name, type) ->
        assertThat(DOCUMENT.at("/components/schemas/" + name + "/properties").propertyNames())
            .containsExactlyInAnyOrderElementsOf(
                Stream.of(type.getRecordComponents()).map(RecordComponent::getName).toList()));
  }

  @Test
  void referencesResolve() {
    assertThat(DOCUMENT.findParents("$ref"))
        .isNotEmpty()
        .noneMatch(reference -> resolveReference(reference).isMissingNode());
  }

  private static JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? DOCUMENT.at(node.get("$ref").asString().substring(1)) : node;
  }

  private static List<Operation> listOperations() {
    var operations = new ArrayList<Operation>();
    for (Map.Entry<String, JsonNode> path : DOCUMENT.get("paths").properties()) {
      List<String> segments = List.of(path.getKey().substring(1).split("/"));
      path.getValue()
          .propertyStream()
          .filter(method -> !method.getKey().equals("parameters"))
          .map(method ->
              new Operation(
                  method.getKey(),
                  segments,
                  listParameters(method.getValue(), "query"),
                  listParameters(method.getValue(), "header")))
          .forEach(operations::add);
    }
    return operations;
  }

  private static List<String> listParameters(JsonNode operation, String location) {
    return operation
        .path("parameters")
        .valueStream()
        .map(OpenApiTest::resolveReference)
        .filter(parameter -> parameter.get("in").asString().equals(location))
        .map(parameter -> parameter.get("name").asString())
        .toList();
  }

  private static List<Routes.Route> listRoutes() {
    String address = TestAddresses.allocateAddress();
    var config =
        new ServerConfig(
            "east-1",
            address,
            TestAddresses.allocateAddress(),
            Path.of("unused"),
            new RoleStoreAccess(List.of(address), List.of(), "/unused"),
            Map.of(),
            0);
    var health =
        new HttpApi.Health(
            Runnable::run,
            () -> WriteHealth.STARTING,
            () -> true,
            onMetrics -> onMetrics.accept(Optional.empty()),
            null,
            List::of);
    try (var api = HttpApi.start(config, TransportSecurity.create(null, false), health)) {
      api.connectToCluster(new ServerInfo(1, "east-1", "east", "a", address, "http://unused"));
      return api.listRoutes().stream()
          .filter(route -> route.pattern().getFirst().equals("v1"))
          .toList();
    }
  }
}
