package io.batondb.verification.process;

import org.junit.platform.engine.ConfigurationParameters;
import org.junit.platform.engine.support.hierarchical.ParallelExecutionConfiguration;
import org.junit.platform.engine.support.hierarchical.ParallelExecutionConfigurationStrategy;

/** Runs as many tests at once as the machine has cores and memory for their deployments. */
public final class DeploymentParallelism implements ParallelExecutionConfigurationStrategy {
  private static final int CORES_PER_DEPLOYMENT = 4;
  private static final long BYTES_PER_DEPLOYMENT = 6L << 30;
  private static final int MAX_DEPLOYMENT_COUNT = 12;

  @Override
  public ParallelExecutionConfiguration createConfiguration(ConfigurationParameters parameters) {
    var system =
        (com.sun.management.OperatingSystemMXBean)
            java.lang.management.ManagementFactory.getOperatingSystemMXBean();
    long count =
        Math.min(
            system.getAvailableProcessors() / CORES_PER_DEPLOYMENT,
            system.getTotalMemorySize() / BYTES_PER_DEPLOYMENT);
    return new Configuration(Math.clamp(count, 1, MAX_DEPLOYMENT_COUNT));
  }

  private record Configuration(int threadCount) implements ParallelExecutionConfiguration {
    private static final int KEEP_ALIVE_SECONDS = 30;

    @Override
    public int getParallelism() {
      return threadCount;
    }

    @Override
    public int getMinimumRunnable() {
      return 0;
    }

    @Override
    public int getMaxPoolSize() {
      return threadCount;
    }

    @Override
    public int getCorePoolSize() {
      return threadCount;
    }

    @Override
    public int getKeepAliveSeconds() {
      return KEEP_ALIVE_SECONDS;
    }
  }
}
