package io.batondb.verification;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.batondb.protocol.Address;
import io.batondb.verification.simulation.runtime.EventQueue;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ArchitectureTest {

  /** The code that the simulator must be able to replay from a seed. */
  private static final String[] DETERMINISTIC_PACKAGES = {
    "io.batondb.raft..",
    "io.batondb.core..",
    "io.batondb.producer..",
    "io.batondb.verification.simulation.*.."
  };

  static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.batondb");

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
                        "io.batondb.transport..")))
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
        .resideInAnyPackage("io.batondb.cli.load..", "io.batondb.producer..")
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
