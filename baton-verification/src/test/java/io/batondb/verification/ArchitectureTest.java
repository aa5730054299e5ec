package io.batondb.verification;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.batondb.protocol.net.Address;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /** Each module may depend only on those before it. */
  private static final List<String> MODULES =
      List.of(
          "protocol",
          "client",
          "raft",
          "core",
          "format",
          "storage",
          "server",
          "cli",
          "bench",
          "verification");

  /** The code that the simulator must be able to replay from a seed. */
  private static final String[] DETERMINISTIC_PACKAGES = {
    "io.batondb.raft..",
    "io.batondb.core..",
    "io.batondb.protocol.routing..",
    "io.batondb.verification.simulation.*.."
  };

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.batondb");

  @Test
  void modulesDependOnlyOnEarlierModules() {
    for (int index = 0; index < MODULES.size() - 1; index++) {
      String[] laterPackages =
          MODULES.subList(index + 1, MODULES.size()).stream()
              .map(ArchitectureTest::getPackagePattern)
              .toArray(String[]::new);
      noClasses()
          .that()
          .resideInAPackage(getPackagePattern(MODULES.get(index)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(laterPackages)
          .allowEmptyShould(true)
          .check(CLASSES);
    }
  }

  private static String getPackagePattern(String module) {
    return "io.batondb." + module + "..";
  }

  /** {@link Address} may be parsed, but not resolved. */
  @Test
  void deterministicCodeDoesNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .dependOnClassesThat(
            DescribedPredicate.not(JavaClass.Predicates.belongToAnyOf(Address.class))
                .and(
                    JavaClass.Predicates.resideInAnyPackage(
                        "java.io..",
                        "java.net..",
                        "java.nio.file..",
                        "java.nio.channels..",
                        "io.netty.channel..",
                        "io.batondb.protocol.net..")))
        .orShould()
        .callMethod(Address.class, "resolve")
        .check(CLASSES);
  }

  @Test
  void deterministicCodeUsesNoThreads() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .accessTargetWhere(
            matchMembers(
                "java\\.lang\\.Thread\\..*",
                "java\\.util\\.Timer\\..*",
                "java\\.util\\.concurrent\\.(Executors|ForkJoin\\w+|\\w*ThreadPool\\w+|locks\\.\\w+)\\..*",
                "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|orTimeout|completeOnTimeout|delayedExecutor)",
                "java\\..*\\.(parallel|parallelStream|wait)"))
        .check(CLASSES);
  }

  @Test
  void deterministicCodeUsesNoSystemClock() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .accessTargetWhere(
            matchMembers(
                "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)",
                "java\\.time\\.\\w+\\.(now|system\\w*)",
                "java\\.util\\.Date\\.<init>"))
        .check(CLASSES);
  }

  @Test
  void deterministicCodeCreatesNoRandomSource() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .and()
        .doNotBelongToAnyOf(EventQueue.class)
        .should()
        .accessTargetWhere(
            matchMembers(
                "java\\..*Random\\.(<init>|current|getInstance\\w*)",
                "java\\.lang\\.(Strict)?Math\\.random",
                "java\\.util\\.UUID\\.randomUUID",
                "java\\.util\\.random\\.RandomGenerator(Factory)?\\.(getDefault|of)",
                "java\\.lang\\.System\\.identityHashCode"))
        .check(CLASSES);
  }

  @Test
  void bulkLoaderDoesNotUseTheClientLibrary() {
    noClasses()
        .that()
        .resideInAnyPackage("io.batondb.cli.load..", "io.batondb.core.load..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.batondb.client..")
        .check(CLASSES);
  }

  /** Matches the accesses to members whose qualified name matches any of {@code patterns}. */
  private static DescribedPredicate<JavaAccess<?>> matchMembers(String... patterns) {
    Pattern pattern = Pattern.compile(String.join("|", patterns));
    return DescribedPredicate.describe(
        "the member matches " + pattern,
        access ->
            pattern.matcher(access.getTargetOwner().getName() + "." + access.getName()).matches());
  }
}
