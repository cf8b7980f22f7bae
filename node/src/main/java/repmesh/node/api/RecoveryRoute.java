package repmesh.node.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import repmesh.core.roster.Key;
import repmesh.core.roster.RefusedException;
import repmesh.node.http.Answer;
import repmesh.node.http.Fields;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.seam.Core;

/** The operator's ways out for a node that waits for answers since its start, or for lost pages. */
final class RecoveryRoute {
  private static final String DISK_IS_CURRENT = "disk_is_current";
  private static final String GIVE_UP_PAGES = "give_up_pages";

  private final CoreCalls core;

  RecoveryRoute(CoreCalls core) {
    this.core = core;
  }

  Route route() {
    return Route.post("/v1/recovery", this::recover);
  }

  /** The request names the node, so that a word about one disk is never taken for another. */
  private CompletableFuture<Answer> recover(Request request) {
    Fields fields = Fields.of(request.body(), List.of(DISK_IS_CURRENT, GIVE_UP_PAGES));
    boolean givesUp = fields.has(GIVE_UP_PAGES);
    if (givesUp && fields.has(DISK_IS_CURRENT)) {
      throw Problem.badField(GIVE_UP_PAGES, "give either this or " + DISK_IS_CURRENT);
    }
    Key id = fields.parsed(givesUp ? GIVE_UP_PAGES : DISK_IS_CURRENT, Key::parse);
    return core.ask(
            node -> {
              RefusedException.unless(
                  node.status().self().key().equals(id), "that is another node's id");
              return givesUp ? node.giveUpPages() : attest(node);
            })
        .thenApply(waited -> Answer.object(out -> out.writeBooleanProperty("was_waiting", waited)));
  }

  private static boolean attest(Core node) {
    RefusedException.unless(
        !node.lacksMostAnswers(),
        "no majority of the seats has answered this node since its start, or too small a one to store a page; start more seats, and try again");
    return node.attestDisk();
  }
}
