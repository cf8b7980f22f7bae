package repmesh.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaCall;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.syntax.elements.ClassesShould;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
  private static final JavaClasses PROJECT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("repmesh");

  /** Types through which code reaches the world. */
  private static final Pattern WORLDLY_TYPE =
      Pattern.compile(
          """
          java\\.lang\\.(Thread|InheritableThreadLocal|Process|Runtime$|IO$).*
          | java\\.util\\.(concurrent\\..*|logging\\..*|Timer.*|Date|Calendar|WeakHashMap)
          | java\\.io\\.(File.*|RandomAccessFile|Console|PrintStream)
          | java\\.nio\\.(file|channels)\\..*
          | java\\.net\\.(?!Inet6?Address$).*
          | java\\.time\\.(Clock|InstantSource)
          | java\\.security\\.SecureRandom
          | (javax|io|org\\.slf4j|tools)\\..*
          """,
          Pattern.COMMENTS);

  /** Members of otherwise harmless types. Parsing an address literal looks nothing up. */
  private static final Pattern WORLDLY_MEMBER =
      Pattern.compile(
          """
          java\\.lang\\.System\\.(?!arraycopy\\().*
          | java\\.time\\..*\\.now\\(.*
          | java\\.net\\.Inet6?Address\\.(?!ofLiteral\\(|getAddress\\().*
          | java\\.lang\\.(Strict)?Math\\.random\\(\\)
          | java\\.util\\.(Splittable)?Random\\.<init>\\(\\)
          | java\\.util\\.random\\.RandomGenerator.*\\.(getDefault|of|create)\\((java.lang.String)?\\)
          | java\\.util\\.UUID\\.randomUUID\\(\\)
          | java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)
          | java\\..*\\.parallel\\w*\\(.*
          """,
          Pattern.COMMENTS);

  /** Types whose content can change even in a final field. */
  private static final Pattern MUTABLE_TYPE =
      Pattern.compile(
          """
          java\\.util\\.(Array|Linked|Hash|Tree|Enum|Identity|Priority|BitSet|\\w*Random).*
          | java\\.lang\\.StringBuilder | java\\.nio\\.\\w*Buffer | java\\.security\\.MessageDigest
          | it\\.unimi\\..*(ArrayList|Hash(Map|Set))
          """,
          Pattern.COMMENTS);

  @Test
  void dependenciesPointTowardCore() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("core")
        .definedBy("repmesh.core..")
        .layer("node")
        .definedBy("repmesh.node..")
        .layer("sensor")
        .definedBy("repmesh.sensor..")
        .layer("lab")
        .definedBy("repmesh.lab..")
        .layer("cli")
        .definedBy("repmesh.cli..")
        .whereLayer("core")
        .mayNotAccessAnyLayer()
        .whereLayer("node")
        .mayOnlyAccessLayers("core")
        .whereLayer("sensor")
        .mayOnlyAccessLayers("core")
        .whereLayer("lab")
        .mayOnlyAccessLayers("core", "node", "sensor")
        .check(PROJECT);
  }

  @Test
  void noPackagesFormACycle() {
    slices().matching("repmesh.(**)").should().beFreeOfCycles().check(PROJECT);
  }

  @Test
  void coreTouchesNoThreadSocketFileClockOrUnseededRandomness() {
    noWorld(noClasses().that().resideInAPackage("repmesh.core..").should()).check(PROJECT);
  }

  @Test
  void onlyTheSensorsReportsAndItsReceiverHaveASocket() {
    noClasses()
        .that()
        .resideInAPackage("repmesh.sensor..")
        .and()
        .resideOutsideOfPackage("repmesh.sensor.report")
        .and()
        .doNotHaveFullyQualifiedName("repmesh.sensor.listen.Receiver")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("java\\.net\\.(?!Inet[46]?Address$).*|.*(Socket|Datagram)Channel")
        .check(PROJECT);
  }

  @Test
  void theReceiverOfFlowsSendsNothing() {
    noClasses()
        .that()
        .resideInAPackage("repmesh.sensor.listen")
        .should()
        .callMethodWhere(JavaCall.Predicates.target(nameMatching("send|write|connect|socket")))
        .check(PROJECT);
  }

  @Test
  void thePackageThatReportsCannotSeeARecord() {
    noClasses()
        .that()
        .resideInAPackage("repmesh.sensor.report")
        .should()
        .dependOnClassesThat(
            resideInAPackage("repmesh.sensor.read").or(name("repmesh.sensor.follow.Lines")))
        .check(PROJECT);
  }

  @Test
  void coreHasNoMutableStaticField() {
    noGlobalState("repmesh.core..").check(PROJECT);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        StartsAThread.class,
        LooksUpAName.class,
        OpensAFile.class,
        ReadsTheClock.class,
        RollsDice.class
      })
  void theRuleForCoreCatches(Class<?> offender) {
    JavaClasses classes = new ClassFileImporter().importClasses(offender);
    assertThat(noWorld(noClasses().should()).evaluate(classes).hasViolation()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(classes = {Counts.class, Remembers.class})
  void theRuleOnStaticFieldsCatches(Class<?> offender) {
    JavaClasses classes = new ClassFileImporter().importClasses(offender);
    assertThat(noGlobalState("repmesh..").evaluate(classes).hasViolation()).isTrue();
  }

  private static ArchRule noWorld(ClassesShould classes) {
    return classes
        .dependOnClassesThat(
            describe("reach the world", (JavaClass type) -> matches(WORLDLY_TYPE, type.getName())))
        .orShould()
        .accessTargetWhere(
            describe(
                "the target reaches the world",
                (JavaAccess<?> access) ->
                    matches(WORLDLY_MEMBER, access.getTarget().getFullName())));
  }

  private static ArchRule noGlobalState(String packages) {
    return fields()
        .that()
        .areDeclaredInClassesThat()
        .resideInAPackage(packages)
        .and()
        .areStatic()
        .and()
        .doNotHaveModifier(JavaModifier.SYNTHETIC)
        .should()
        .beFinal()
        .andShould()
        .notHaveRawType(
            describe(
                "of a mutable kind", (JavaClass type) -> matches(MUTABLE_TYPE, type.getName())));
  }

  private static boolean matches(Pattern pattern, String name) {
    return pattern.matcher(name).matches();
  }

  static final class StartsAThread {
    void run() {
      Thread.startVirtualThread(() -> {});
    }
  }

  static final class LooksUpAName {
    Object run() throws IOException {
      return InetAddress.getAllByName("localhost");
    }
  }

  static final class OpensAFile {
    boolean run() {
      return new File("x").exists();
    }
  }

  static final class ReadsTheClock {
    long run() {
      return System.nanoTime();
    }
  }

  static final class RollsDice {
    int run() {
      return new Random().nextInt();
    }
  }

  static final class Counts {
    static int count;
  }

  static final class Remembers {
    static final ArrayList<String> SEEN = new ArrayList<>();
  }
}
