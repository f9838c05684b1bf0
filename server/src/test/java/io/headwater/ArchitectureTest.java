package io.headwater;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.junit.AnalyzeClasses;
import com.tngtech.archunit.junit.ArchTest;
import com.tngtech.archunit.lang.ArchRule;
import java.util.regex.Pattern;

@AnalyzeClasses(
    packages = "io.headwater",
    importOptions = {ImportOption.DoNotIncludeTests.class, ImportOption.DoNotIncludeJars.class})
class ArchitectureTest {
  /** The classes that run in the simulator: their packages, without the adapters to the system. */
  private static final DescribedPredicate<JavaClass> DETERMINISTIC =
      resideInAnyPackage(
              "io.headwater.cluster..",
              "io.headwater.forwarding..",
              "io.headwater.link..",
              "io.headwater.partition..",
              "io.headwater.raft..",
              "io.headwater.replication..",
              "io.headwater.storage..",
              "io.headwater.transport..",
              "io.headwater.wal..")
          .and(
              DescribedPredicate.not(
                  nameMatching(".*\\.(Netty|Rocks|FileDisk|MappedHighWaterMark|ParallelReader).*")))
          .or(nameMatching("io\\.headwater\\.node\\.(NodeCore|HostedPartition).*"))
          .as("run in the simulator");

  private static final Pattern NONDETERMINISTIC_CALL =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(.*",
              "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
              "java\\.lang\\.Math\\.random\\(.*",
              "java\\.util\\.UUID\\.randomUUID\\(.*",
              "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
              "java\\.util\\.concurrent\\.CompletableFuture\\.(orTimeout|completeOnTimeout|delayedExecutor)\\(.*",
              // An asynchronous stage without an executor runs on the common pool.
              "java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\((?!.*Executor\\)).*"));

  @ArchTest
  static final ArchRule PACKAGES_ARE_ACYCLIC =
      slices().matching("io.headwater.(*)..").should().beFreeOfCycles();

  @ArchTest
  static final ArchRule SUBPACKAGES_ARE_ACYCLIC =
      slices().matching("io.headwater.(**)").should().beFreeOfCycles();

  @ArchTest
  static final ArchRule CONFIG_USES_ONLY_BASIC_PACKAGES =
      noClasses()
          .that()
          .resideInAPackage("io.headwater.config")
          .should()
          .dependOnClassesThat()
          .haveNameMatching("io\\.headwater\\.(?!config|record|runtime|security).*");

  @ArchTest
  static final ArchRule TIME_AND_RANDOMNESS_ARE_INJECTED =
      noClasses()
          .that(DETERMINISTIC)
          .should()
          .accessTargetWhere(
              describe(
                  "the target reads the system clock, an unseeded generator or the common pool",
                  (JavaAccess<?> access) ->
                      NONDETERMINISTIC_CALL.matcher(access.getTarget().getFullName()).matches()));

  @ArchTest
  static final ArchRule CLIENT_PORT_READS_ONLY_THE_INJECTED_CLOCK =
      noClasses()
          .that()
          .resideInAnyPackage("io.headwater.resp..", "io.headwater.frontend..")
          .should()
          .accessTargetWhere(
              describe(
                  "the target reads the system clock",
                  (JavaAccess<?> access) ->
                      NONDETERMINISTIC_CALL.matcher(access.getTarget().getFullName()).matches()));

  @ArchTest
  static final ArchRule THREADS_AND_SOCKETS_ARE_INJECTED =
      noClasses()
          .that(DETERMINISTIC)
          .should()
          .dependOnClassesThat()
          .haveNameMatching(
              String.join(
                  "|",
                  "java\\.lang\\.Thread(\\$.*)?",
                  "java\\.util\\.Timer",
                  "java\\.util\\.concurrent\\.(Executors|ForkJoinPool|\\w*ThreadPoolExecutor|ThreadLocalRandom)",
                  "java\\.security\\.SecureRandom",
                  "java\\.net\\..*",
                  "java\\.nio\\.channels\\..*",
                  "java\\.nio\\.file\\.Files",
                  "io\\.netty\\.(channel|bootstrap)\\..*",
                  "io\\.headwater\\.runtime\\.(SystemClock|ThreadScheduler|ThrottledBackgroundExecutor)"));
}
