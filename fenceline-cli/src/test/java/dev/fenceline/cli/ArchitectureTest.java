package dev.fenceline.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import dev.fenceline.client.internal.call.Ticker;
import dev.fenceline.client.internal.call.Timing;
import dev.fenceline.client.internal.group.Batcher;
import dev.fenceline.protocol.runtime.Scheduler;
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

  private static final String CLIENT = "dev.fenceline.client.internal";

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
            "consensus",
            List.of("protocol"),
            "engine",
            List.of("protocol"),
            "transport",
            List.of("protocol"),
            "monitoring",
            List.of("protocol"),
            "client",
            List.of("protocol", "transport"),
            "server",
            List.of("protocol", "transport", "monitoring", "consensus", "engine"),
            "ledger",
            List.of("protocol", "transport", "monitoring", "client"),
            "gateway",
            List.of("protocol", "transport", "client"),
            "admin",
            List.of("protocol", "transport", "client", "server", "ledger"),
            "testkit",
            List.of(
                "protocol",
                "transport",
                "consensus",
                "engine",
                "client",
                "server",
                "ledger",
                "admin"));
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
  void enginePackagesHaveNoCycles() {
    JavaClasses engine = CLASSES.that(resideInAPackage("dev.fenceline.engine.."));
    slices().matching("dev.fenceline.(**)").should().beFreeOfCycles().check(engine);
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
  void clientLayersDependOnlyOnLowerOnes() {
    List<String> packages =
        List.of(
            CLIENT + ".call", CLIENT + ".group", CLIENT + ".decision", CLIENT + ".query", CLIENT);
    for (int index = 1; index < packages.size(); index++) {
      noClasses()
          .that()
          .resideInAPackage(packages.get(index - 1))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages.subList(index, packages.size()).toArray(String[]::new))
          .check(CLASSES);
    }
  }

  @Test
  void clientGroupLayerKnowsNothingOfDecisions() {
    noClasses()
        .that()
        .resideInAnyPackage(CLIENT + ".call", CLIENT + ".group")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(".*\\.(Attempt|Branch|Candidate|Decision|Effect|Outcome).*")
        .check(CLASSES);
  }

  @Test
  void clientGroupLayerHasNoCycles() {
    var topLevelClasses =
        new SliceAssignment() {
          @Override
          public SliceIdentifier getIdentifierOf(JavaClass type) {
            return type.getPackageName().matches(CLIENT + "\\.(call|group|query)")
                ? SliceIdentifier.of(type.getName().replaceAll("\\$.*", ""))
                : SliceIdentifier.ignore();
          }

          @Override
          public String getDescription() {
            return "top-level classes";
          }
        };
    slices().assignedFrom(topLevelClasses).should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void clientDeclaresItsTimeConstantsInOneClass() {
    fields()
        .that()
        .areDeclaredInClassesThat()
        .resideInAPackage(CLIENT + "..")
        .and()
        .haveNameMatching("(?!UNKNOWN_).*(_NANOS|_MS|_SECONDS|_TIMEOUT).*")
        .should()
        .beDeclaredIn(Timing.class)
        .check(CLASSES);
  }

  /** A second batcher, retry loop or failure detector would need a timer of its own. */
  @Test
  void clientSchedulesTimersOnlyForTicksFlushesAndAttempts() {
    noClasses()
        .that()
        .resideInAPackage(CLIENT + "..")
        .and()
        .doNotBelongToAnyOf(Ticker.class, Batcher.class)
        .and()
        .haveSimpleNameNotStartingWith("Attempt")
        .should()
        .callMethod(Scheduler.class, "schedule", long.class, Runnable.class)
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
