package repmesh.node.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import repmesh.core.roster.Key;
import repmesh.core.roster.RefusedException;
import repmesh.node.http.Answer;
import repmesh.node.http.Fields;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.seam.Core;

/** The operator's way out for a node that too few seats have answered since its start. */
final class RecoveryRoute {
  private final CoreCalls core;

  RecoveryRoute(CoreCalls core) {
    this.core = core;
  }

  Route route() {
    return Route.post("/v1/recovery", this::attest);
  }

  /** The request names the node, so that a word about one disk is never taken for another. */
  private CompletableFuture<Answer> attest(Request request) {
    Key id =
        Fields.of(request.body(), List.of("disk_is_current")).parsed("disk_is_current", Key::parse);
    return core.ask(node -> attest(node, id))
        .thenApply(waited -> Answer.object(out -> out.writeBooleanProperty("was_waiting", waited)));
  }

  private static boolean attest(Core node, Key id) {
    RefusedException.unless(node.status().self().key().equals(id), "that is another node's id");
    RefusedException.unless(
        !node.lacksMostAnswers(),
        "no majority of the seats has answered this node since its start, or too small a one to store a page; start more seats, and try again");
    return node.attestDisk();
  }
}
