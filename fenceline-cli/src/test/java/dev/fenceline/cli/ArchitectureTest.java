package dev.fenceline.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.fenceline");

  /** The code that the simulator runs with injected time, network and disk. */
  private static final String[] DETERMINISTIC_PACKAGES = {
    "dev.fenceline.consensus..",
    "dev.fenceline.engine..",
    "dev.fenceline.server.replica..",
    "dev.fenceline.client.internal..",
    "dev.fenceline.client.stream.."
  };

  @Test
  void dependenciesPointDownward() {
    Map<String, List<String>> allowedDependencies =
        Map.of(
            "consensus", List.of("protocol"),
            "engine", List.of("protocol"),
            "transport", List.of("protocol"),
            "client", List.of("protocol", "transport"),
            "server", List.of("protocol", "transport", "consensus", "engine"),
            "ledger", List.of("protocol", "transport", "client"),
            "gateway", List.of("protocol", "transport", "client"),
            "testkit",
                List.of(
                    "protocol", "transport", "consensus", "engine", "client", "server", "ledger"));
    var architecture =
        layeredArchitecture()
            .consideringOnlyDependenciesInLayers()
            .layer("protocol")
            .definedBy("dev.fenceline.protocol..")
            .layer("cli")
            .definedBy("dev.fenceline.cli..");
    for (String module : allowedDependencies.keySet()) {
      architecture = architecture.layer(module).definedBy("dev.fenceline." + module + "..");
    }
    for (var module : allowedDependencies.entrySet()) {
      architecture =
          architecture
              .whereLayer(module.getKey())
              .mayOnlyAccessLayers(module.getValue().toArray(String[]::new));
    }
    architecture.whereLayer("protocol").mayNotAccessAnyLayer().check(CLASSES);
  }

  @Test
  void deterministicCodeDoesNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .and()
        .doNotHaveSimpleName("NettyClients")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.net..",
            "java.nio.file..",
            "java.nio.channels..",
            "io.netty..",
            "org.rocksdb..",
            "dev.fenceline.transport..")
        .check(CLASSES);
  }

  @Test
  void deterministicCodeHasNoClockThreadOrUnseededRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .callConstructor(Random.class)
        .orShould()
        .callConstructor(SplittableRandom.class)
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(".*\\.(Thread|ThreadLocalRandom|SecureRandom|Executors|ForkJoinPool)")
        .check(CLASSES);
  }

  @Test
  void deterministicCodeHasNoMutableStaticField() {
    fields()
        .that()
        .areDeclaredInClassesThat()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .and()
        .areStatic()
        .should()
        .beFinal()
        .check(CLASSES);
  }

  @Test
  void consensusKnowsNothingOfBranches() {
    noClasses()
        .that()
        .resideInAPackage("dev.fenceline.consensus..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("dev.fenceline.protocol.effect..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(".*\\.(Attempt|Candidate|DecisionKey)")
        .check(CLASSES);
  }
}
