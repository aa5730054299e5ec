package io.batondb.verification;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.lang.ArchRule;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Holds the table of parts in docs/internals/architecture.md. */
class PartBoundaryTest {
  enum Part {
    MODEL,
    WIRE,
    TRANSPORT,
    PRODUCER,
    CLIENT,
    CQL,
    FORMAT,
    RAFT,
    STORAGE_PORTS,
    PEER_MESSAGES,
    COMMON,
    PARTITION,
    CONTROL,
    NODE,
    STORAGE,
    SERVER,
    TOOLS,
    SIMULATION,
    VERIFICATION;

    List<String> getPackages() {
      return switch (this) {
        case MODEL -> List.of("protocol", "protocol.schema", "protocol.cluster");
        case WIRE -> List.of("protocol.message", "protocol.wire", "protocol.runtime");
        case TRANSPORT -> List.of("transport..");
        case PRODUCER -> List.of("producer..");
        case CLIENT -> List.of("client..");
        case CQL -> List.of("cql..");
        case FORMAT -> List.of("format..");
        case RAFT -> List.of("raft..");
        case STORAGE_PORTS -> List.of("core.port");
        case PEER_MESSAGES -> List.of("core.message");
        case COMMON -> List.of("core.common");
        case PARTITION -> List.of("core.partition..");
        case CONTROL -> List.of("core.control..");
        case STORAGE -> List.of("storage..");
        case NODE -> List.of("core.node..");
        case SERVER -> List.of("server..");
        case TOOLS -> List.of("cli..", "bench..");
        case SIMULATION -> List.of("verification.simulation..", "verification.history..");
        case VERIFICATION -> List.of("verification.process..");
      };
    }

    Set<Part> getUsableParts() {
      return switch (this) {
        case MODEL, RAFT -> Set.of();
        case WIRE, FORMAT -> Set.of(MODEL);
        case TRANSPORT, PRODUCER -> Set.of(MODEL, WIRE);
        case CLIENT -> Set.of(MODEL, WIRE, TRANSPORT, PRODUCER);
        case CQL -> EnumSet.range(MODEL, CLIENT);
        case STORAGE_PORTS -> Set.of(MODEL, RAFT);
        case PEER_MESSAGES -> Set.of(MODEL, WIRE, RAFT);
        case COMMON -> Set.of(MODEL, WIRE, RAFT, PEER_MESSAGES);
        case PARTITION, CONTROL ->
            Set.of(MODEL, WIRE, RAFT, PRODUCER, STORAGE_PORTS, PEER_MESSAGES, COMMON);
        case STORAGE -> Set.of(MODEL, RAFT, STORAGE_PORTS);
        case NODE ->
            Set.of(
                MODEL,
                WIRE,
                RAFT,
                PRODUCER,
                STORAGE_PORTS,
                PEER_MESSAGES,
                COMMON,
                PARTITION,
                CONTROL);
        case SERVER -> EnumSet.range(MODEL, STORAGE);
        case TOOLS -> EnumSet.range(MODEL, SERVER);
        case SIMULATION ->
            Set.of(
                MODEL,
                WIRE,
                RAFT,
                PRODUCER,
                CLIENT,
                STORAGE_PORTS,
                PEER_MESSAGES,
                COMMON,
                PARTITION,
                CONTROL,
                NODE);
        case VERIFICATION -> EnumSet.range(MODEL, SIMULATION);
      };
    }
  }

  private static String[] listPackages(Stream<Part> parts) {
    return parts
        .flatMap(part -> part.getPackages().stream())
        .map(name -> "io.batondb." + name)
        .toArray(String[]::new);
  }

  @ParameterizedTest
  @EnumSource
  void partUsesOnlyTheListedParts(Part part) {
    createBoundaryRule(part).check(ArchitectureTest.CLASSES);
  }

  @Test
  void simulatorAndScenariosUseNeitherTheCliNorRocksDb() {
    JavaClasses classesWithTests =
        new ClassFileImporter()
            .importPackages(
                "io.batondb.verification.simulation", "io.batondb.verification.history");
    createBoundaryRule(Part.SIMULATION).check(classesWithTests);
    Stream<Part> reachableParts =
        Stream.concat(Stream.of(Part.SIMULATION), Part.SIMULATION.getUsableParts().stream());
    ArchRule libraryRule =
        noClasses()
            .that()
            .resideInAnyPackage(listPackages(reachableParts))
            .should()
            .dependOnClassesThat()
            .resideInAnyPackage("org.rocksdb..", "picocli..");
    libraryRule.check(classesWithTests);
    libraryRule.check(ArchitectureTest.CLASSES);
  }

  private static ArchRule createBoundaryRule(Part part) {
    String[] usable = listPackages(Stream.concat(Stream.of(part), part.getUsableParts().stream()));
    return noClasses()
        .that()
        .resideInAnyPackage(listPackages(Stream.of(part)))
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("io.batondb..")
                .and(JavaClass.Predicates.resideOutsideOfPackages(usable)));
  }

  @Test
  void everyClassBelongsToAPart() {
    classes()
        .should()
        .resideInAnyPackage(listPackages(Stream.of(Part.values())))
        .check(ArchitectureTest.CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.batondb.(**)").should().beFreeOfCycles().check(ArchitectureTest.CLASSES);
  }
}
