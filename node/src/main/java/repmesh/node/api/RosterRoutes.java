package repmesh.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.SignedRoster;
import repmesh.node.config.ConfigException;
import repmesh.node.config.InvitationFile;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.http.Answer;
import repmesh.node.http.Fields;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.seam.Core;

/** Who exists: the roster and this seat's guests, in the same form as their files. */
final class RosterRoutes {
  private final CoreCalls core;

  RosterRoutes(CoreCalls core) {
    this.core = core;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/roster", _ -> core.ask(Core::roster).thenApply(RosterRoutes::answer)),
        Route.post("/v1/roster", this::enrol),
        Route.post("/v1/guests", this::invite));
  }

  private CompletableFuture<Answer> enrol(Request request) {
    SignedRoster next = roster(request.body());
    String checkedTag = request.parameter("policy");
    return core.<SignedRoster>awaitDisk(
            (node, done) -> {
              RefusedException.unless(
                  checkedTag == null || checkedTag.equals(node.policy().tag().toString()),
                  "the policy has changed since this roster was checked against it, so it is not published; try again");
              node.enrol(next, done);
            })
        .thenApply(RosterRoutes::answer);
  }

  private CompletableFuture<Answer> invite(Request request) {
    Fields fields = Fields.of(request.body(), List.of("key", "name"));
    Key key = fields.parsed("key", Key::parse);
    if (!Ed25519.isKey(key)) {
      throw Problem.badField("key", "is no Ed25519 key: copy it again from `repmesh key show`");
    }
    String name = fields.text("name");
    return core.<Invitation>awaitDisk((node, done) -> node.invite(key, name, done))
        .thenApply(invitation ->
            Answer.ok(Answer.JSON, InvitationFile.format(invitation).getBytes(UTF_8)));
  }

  private static SignedRoster roster(byte[] body) {
    try {
      return RosterFile.parse(new String(body, UTF_8));
    } catch (ConfigException e) {
      throw Problem.badRequest("The body is not a roster: " + e.getMessage() + ".");
    }
  }

  private static Answer answer(SignedRoster roster) {
    return Answer.ok(Answer.JSON, RosterFile.format(roster).getBytes(UTF_8));
  }
}
