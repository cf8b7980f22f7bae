package repmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Prefix;

/**
 * Nothing that an attacker chooses may be a key in an unsalted hash table. So a class that makes
 * one must be listed here, under the reason why it may.
 *
 * <p>Tables with {@code int} keys are left out. Those keys are reporters' numbers, and a number
 * that a peer gave must be looked up in the directory before it is put in one.
 */
class HashTablesTest {
  private static final Pattern MAKES_A_TABLE =
      Pattern.compile(
          """
          java\\.util\\.(concurrent\\.Concurrent|Linked)?Hash(Map|Set|table)\\.(<init>|new\\w+)\\(.*
          | java\\.util\\.(Map|Set)\\.copyOf\\(.*
          | java\\.util\\.stream\\.Stream\\.distinct\\(\\)
          | java\\.util\\.stream\\.Collectors\\.(to(Unmodifiable|Concurrent)?(Set|Map)|groupingBy\\w*)\\(.*
          | it\\.unimi\\.dsi\\.fastutil\\.(objects|longs)\\.\\w*OpenHash(Map|Set)\\.<init>\\(.*
          """,
          Pattern.COMMENTS);

  private static final Map<String, String> REASONS =
      Map.of(
          "its keys are salted numbers",
          """
          core.replication.PostQueue core.replication.RequestIndex
          core.replication.FormerRequests sensor.detect.Recent sensor.detect.EndedBlocks
          """,
          "its keys are this process's own: names in the code, objects, positions and nonces",
          """
          core.host.Diagnostics core.replication.Acknowledgements
          core.migration.OldMembers
          node.Node node.api.EventStreams node.api.Exposition node.api.MetricsRoute
          node.api.StaticRoutes node.enforce.device.Nftables node.http.Json node.http.Problem
          node.http.Server node.logbook.Logbook node.net.PendingHandshakes
          node.net.Switchboard node.store.JournalScrub sensor.read.JsonFields
          """,
          "its keys are from the roster, or are numbers of reporters that the directory knows",
          """
          core.roster.Directory core.certification.ClaimFetcher
          core.certification.Turns core.explain.EntrySearch core.explain.Exhibit
          core.gossip.PageSearch
          core.gossip.Partners core.gossip.Refill core.replication.read.Repair
          node.api.StatusRoutes node.monitor.Chronicle node.monitor.Survey
          node.monitor.BlockOutlook node.proof.ProofCheck
          """,
          "its keys are the operator's: settings, a log's columns, and requests with a token",
          """
          node.StartCheck node.config.Enforcing node.config.ConfigFields node.config.Tokens
          node.enforce.AllowlistFile node.enforce.device.Bouncers sensor.read.TableHeader
          """,
          "its keys are boxed numbers, which the JDK keeps in a tree if they collide",
          """
          core.gossip.Sweeps core.membership.UpdateIntake node.enforce.device.BouncerConnections
          """,
          "its keys are lengths of prefixes",
          "sensor.detect.Vouching");

  @Test
  void onlyListedClassesMakeAnUnsaltedHashTable() {
    JavaClasses shipped =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("repmesh.core", "repmesh.node", "repmesh.sensor");
    List<String> listed =
        REASONS.values().stream()
            .flatMap(Pattern.compile("\\s+")::splitAsStream)
            .map(name -> "repmesh." + name)
            .toList();

    assertThat(makingTables(shipped)).containsExactlyInAnyOrderElementsOf(listed);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {MakesAMap.class, MakesAnOpenSet.class, Collects.class, NamesAConstructor.class})
  void theRuleCatches(Class<?> offender) {
    assertThat(makingTables(new ClassFileImporter().importClasses(offender))).isNotEmpty();
  }

  private static Set<String> makingTables(JavaClasses classes) {
    var names = new TreeSet<String>();
    for (JavaClass type : classes) {
      if (type.getAccessesFromSelf().stream()
          .anyMatch(access -> MAKES_A_TABLE.matcher(access.getTarget().getFullName()).matches())) {
        names.add(type.getName().replaceFirst("\\$.*", ""));
      }
    }
    return names;
  }

  static final class MakesAMap {
    final Map<Prefix, Long> seen = new HashMap<>();
  }

  static final class MakesAnOpenSet {
    final Set<Prefix> seen = new ObjectOpenHashSet<>();
  }

  static final class Collects {
    Set<Prefix> run(Stream<Prefix> prefixes) {
      return prefixes.collect(Collectors.toSet());
    }
  }

  static final class NamesAConstructor {
    final Supplier<Map<Prefix, Long>> make = HashMap::new;
  }
}
