package io.batondb.cql.discovery;

import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The drivers whose differences matter. See journal/cql-drivers.md. */
public enum Driver {
  JAVA(Duration.ofMillis(1600), Departure.REMOVAL),
  NODE(Duration.ofSeconds(11), Departure.REMOVAL),
  PYTHON(Duration.ofSeconds(9), Departure.REFUSAL),
  GO(Duration.ofMillis(1600), Departure.ALIAS),
  OTHER(Duration.ofMillis(1600), Departure.REFUSAL);

  /** What makes a driver leave a stopping server without failing a request. */
  public enum Departure {
    /** The server leaves its list of peers. It closes each connection after the last response. */
    REMOVAL,
    /**
     * New requests get IS_BOOTSTRAPPING, and it sends them elsewhere. After a removal it would
     * repeat the unanswered ones too, which would be applied twice.
     */
    REFUSAL,
    /**
     * Its list gets a second host with the server's address. It cannot connect to that, and stops
     * selecting the address, but keeps its connections. A removal would fail their requests.
     */
    ALIAS
  }

  private final Duration timeout;
  private final Departure departure;

  Driver(Duration timeout, Departure departure) {
    this.timeout = timeout;
    this.departure = departure;
  }

  /** {@code name} is the option DRIVER_NAME of STARTUP, which older releases of gocql omit. */
  public static Driver fromName(@Nullable String name) {
    String text = name == null ? "gocql" : name.toLowerCase(Locale.ROOT);
    if (text.contains("java driver")) {
      return JAVA;
    } else if (text.contains("node.js")) {
      return NODE;
    } else if (text.contains("python")) {
      return PYTHON;
    }
    return text.contains("gocql") ? GO : OTHER;
  }

  /**
   * Returns for how long a request is held and retried. That is less than the driver's default
   * timeout, so that a write which it has abandoned does not overwrite a later one.
   */
  public Duration getTimeout() {
    return timeout;
  }

  public Departure getDeparture() {
    return departure;
  }
}
