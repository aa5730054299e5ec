package io.batondb.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HttpRoutesTest {
  private static final URI EAST = URI.create("http://127.0.0.1:1");
  private static final URI WEST = URI.create("http://127.0.0.1:2");

  private final HttpRoutes routes =
      new HttpRoutes(Map.of("east", List.of(EAST), "west", List.of(WEST)), "east");

  @Test
  void concurrentFailuresOfOneClusterAllLeadToTheOther() {
    routes.recordFailedConnection(EAST);
    routes.recordFailedConnection(EAST);

    assertThat(routes.selectUri()).isEqualTo(WEST);
  }

  @Test
  void hintOfTheStandbyLeadsBack() {
    routes.recordFailedConnection(EAST);
    routes.followHint("east");

    assertThat(routes.selectUri()).isEqualTo(EAST);
  }

  @Test
  void singleClusterIsKeptAfterAFailureOrAnUnknownHint() {
    var single = new HttpRoutes(Map.of("east", List.of(EAST)), "east");
    single.recordFailedConnection(EAST);
    single.followHint("north");
    single.followHint(null);

    assertThat(single.selectUri()).isEqualTo(EAST);
  }
}
