package repmesh.cli.operate;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import repmesh.cli.client.NodeClient;
import repmesh.core.policy.Policy;
import repmesh.core.policy.SignedChange;

/** Hands changes to a node, in as many requests as they take. */
final class PolicyPublication {
  /** Posts one request, and gives the number of seats that have saved it. */
  interface Post {
    int send(List<SignedChange> batch) throws IOException, InterruptedException;
  }

  private final List<SignedChange> changes;
  private final Post post;
  private int seats = Integer.MAX_VALUE;
  private int saved;
  private NodeClient.@Nullable Refusal unavailable;

  PolicyPublication(List<SignedChange> changes, Post post) {
    this.changes = changes;
    this.post = post;
  }

  /**
   * Gives the fewest seats that have saved any part. A part that is not saved in time goes on
   * spreading, so the rest is sent too, and it is sent again for as long as others succeed.
   */
  int run() throws IOException, InterruptedException {
    List<List<SignedChange>> open =
        changes.stream().gather(Gatherers.windowFixed(Policy.MAX_REQUEST)).toList();
    try {
      while (!open.isEmpty()) {
        int before = saved;
        open = unsavedOf(open);
        if (saved == before && unavailable != null) {
          throw new IOException(unavailable.detail(), unavailable);
        }
      }
      return seats;
    } catch (IOException e) {
      if (changes.size() <= Policy.MAX_REQUEST) {
        throw e;
      }
      throw new IOException(
          "only %,d of %,d changes are known to be saved, so repeat the command. Of the rest: %s"
              .formatted(saved, changes.size(), e.getMessage()),
          e);
    }
  }

  private List<List<SignedChange>> unsavedOf(List<List<SignedChange>> batches)
      throws IOException, InterruptedException {
    var unsaved = new ArrayList<List<SignedChange>>();
    for (List<SignedChange> batch : batches) {
      try {
        seats = Math.min(seats, post.send(batch));
        saved += batch.size();
      } catch (NodeClient.Refusal e) {
        if (e.status() != 503) {
          throw e;
        }
        unavailable = e;
        unsaved.add(batch);
      }
    }
    return unsaved;
  }
}
