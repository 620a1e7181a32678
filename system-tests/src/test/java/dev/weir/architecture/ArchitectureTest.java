package dev.weir.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.time.Clock;
import java.util.Set;
import java.util.Timer;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the boundaries that docs/architecture.md describes. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.weir");

  private static final String[] PROTOCOL_PACKAGES =
      expandPackages(
          "runtime.coordinator runtime.worker runtime.task runtime.exchange runtime.publish"
              + " runtime.checkpoint runtime.protocol runtime.spill runtime.collection runtime.operator runtime.staging"
              + " runtime.restore runtime.migration runtime.read");

  private static final Set<String> NONDETERMINISTIC_METHODS =
      Set.of(
          "java.lang.System.nanoTime",
          "java.lang.System.currentTimeMillis",
          "java.lang.Math.random",
          "java.util.UUID.randomUUID",
          "java.util.Collections.shuffle",
          "java.util.Collection.parallelStream");

  @ParameterizedTest
  @CsvSource({
    "api, api",
    "state, state api",
    "client, client state api",
    "runtime, runtime client.internal state api",
    "connectors, connectors api",
    "meter, meter api",
    "iceberg, iceberg connectors api",
    "tools, tools iceberg api", // The reference checker shares no code with the job.
    "servers, servers"
  })
  void moduleUsesOnlyItsDependencies(String module, String allowedModules) {
    noClasses()
        .that()
        .resideInAnyPackage(expandPackages(module))
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.weir..")
                .and(resideOutsideOfPackages(expandPackages(allowedModules))))
        .check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource({
    "io.netty.., runtime.network",
    "org.apache.zookeeper.., runtime.metadata",
    "software.amazon.., runtime.storage",
    "org.bouncycastle.., runtime.security runtime.storage"
  })
  void libraryStaysInsideItsAdapter(String library, String adapter) {
    noClasses()
        .that()
        .resideOutsideOfPackages(expandPackages(adapter))
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library)
        .check(CLASSES);
  }

  /** The verifier opens tables as the sink does, but shares no code that writes or reads rows. */
  @Test
  void toolsUseIcebergModuleOnlyToOpenTables() {
    noClasses()
        .that()
        .resideInAnyPackage(expandPackages("tools"))
        .should()
        .dependOnClassesThat(
            resideInAPackage("dev.weir.iceberg..")
                .and(not(nameMatching(".*\\.(CommitTable|IcebergCatalog|IcebergLocation)"))))
        .check(CLASSES);
  }

  /** MinIO places an object by the SipHash of its name. */
  @Test
  void storageUsesBouncyCastleOnlyForMinioLayout() {
    noClasses()
        .that()
        .resideInAnyPackage(expandPackages("runtime.storage"))
        .and()
        .doNotHaveSimpleName("MinioLayout")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("org.bouncycastle..")
        .check(CLASSES);
  }

  @Test
  void tasksUseNoCommand() {
    noClasses()
        .that()
        .resideInAnyPackage(
            expandPackages("runtime.task runtime.exchange runtime.operator runtime.staging"))
        .should()
        .dependOnClassesThat()
        .haveNameMatching("dev\\.weir\\.runtime\\.protocol\\.Command.*")
        .check(CLASSES);
  }

  /** Each call to a store, an input or an output declares an {@link IOException}. */
  @Test
  void restorePlanningUsesNoInputOrOutput() {
    noClasses()
        .that()
        .resideInAnyPackage(expandPackages("runtime.restore"))
        .should()
        .callMethodWhere(
            describe(
                "may block",
                call -> call.getTarget().getThrowsClause().containsType(IOException.class)))
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage(
            expandPackages("runtime.platform runtime.worker runtime.migration state.storage"))
        .check(CLASSES);
  }

  @Test
  void protocolUsesNoAdapter() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(expandPackages("runtime.network runtime.metadata runtime.storage"))
        .check(CLASSES);
  }

  @Test
  void protocolUsesNoClockThreadOrRandomNumber() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_PACKAGES)
        .should()
        .dependOnClassesThat(
            assignableTo(Thread.class)
                .or(assignableTo(RandomGenerator.class))
                .or(assignableTo(Clock.class))
                .or(assignableTo(Timer.class))
                .or(assignableTo(Executors.class))
                .or(assignableTo(ForkJoinPool.class)))
        .orShould()
        .accessTargetWhere(describe("is nondeterministic", ArchitectureTest::isNondeterministic))
        .because("the simulator controls these through dev.weir.runtime.platform")
        .check(CLASSES);
  }

  @Test
  void nothingUsesJavaDeserialization() {
    noClasses().should().dependOnClassesThat(assignableTo(ObjectInputStream.class)).check(CLASSES);
  }

  private static boolean isNondeterministic(JavaAccess<?> access) {
    String owner = access.getTargetOwner().getName();
    return NONDETERMINISTIC_METHODS.contains(owner + "." + access.getName())
        || (owner.startsWith("java.time.") && access.getName().equals("now"));
  }

  private static String[] expandPackages(String names) {
    return Stream.of(names.split(" "))
        .map(name -> "dev.weir." + name + "..")
        .toArray(String[]::new);
  }
}
