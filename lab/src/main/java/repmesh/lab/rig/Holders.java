package repmesh.lab.rig;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.function.Consumer;
import repmesh.core.log.Claim;
import repmesh.core.log.Draft;
import repmesh.core.log.Page;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Held;
import repmesh.core.wire.Message.Kept;
import repmesh.core.wire.Message.Lack;
import repmesh.core.wire.Message.Tail;

/**
 * The witnesses of the real node's log. Each has its own draft, and they share the sealed pages.
 */
final class Holders {
  private final Cast cast;
  private final Strand wire;
  private final Library library;
  private final Consumer<Page> onSealed;
  private final Int2ObjectMap<Draft> drafts = new Int2ObjectOpenHashMap<>();

  Holders(Cast cast, Strand wire, Library library, Consumer<Page> onSealed) {
    this.cast = cast;
    this.wire = wire;
    this.library = library;
    this.onSealed = onSealed;
  }

  void askTail(Line holder, Claim claim) {
    Page last = library.last(cast.node);
    Draft draft = drafts.get(holder.seat);
    boolean unsealed = draft != null && draft.header().number() > highest();
    afterSync(
        holder,
        new Tail(
            claim.incarnation(),
            cast.directory.roster().version(),
            claim,
            last == null ? null : last.sealed(),
            unsealed ? draft : null));
  }

  void hold(Line holder, Draft draft) {
    long number = draft.header().number();
    if (number > highest() + 1) {
      holder.send(new Lack(highest() + 1));
    } else {
      drafts.put(holder.seat, draft);
      afterSync(holder, new Held(number, draft.incarnation(), draft.attempt()));
    }
  }

  void seal(Line holder, long number, byte[] seal) {
    Draft draft = drafts.get(holder.seat);
    Page known = library.get(cast.node, number);
    if (known != null && Arrays.equals(known.signature(), seal)) {
      afterSync(holder, new Kept(number));
    } else if (draft != null && draft.header().number() == number) {
      keep(holder, draft.page().withSignature(seal));
    } else {
      holder.send(new Lack(number));
    }
  }

  void keep(Line holder, Page page) {
    long number = page.header().number();
    Page known = library.get(cast.node, number);
    if (!page.sealed().isGenuine(cast.directory, cast.verifier)) {
      holder.send(new Lack(number));
    } else if (number > highest() + 1) {
      holder.send(new Lack(highest() + 1));
    } else if (known != null && !known.header().equals(page.header())) {
      wire.pulse().problem("the node forked its log at page " + number);
    } else {
      if (known == null) {
        onSealed.accept(page);
      }
      afterSync(holder, new Kept(number));
    }
  }

  private long highest() {
    Page last = library.last(cast.node);
    return last == null ? 0 : last.header().number();
  }

  private void afterSync(Line holder, Message answer) {
    wire.after(Cast.SYNC_MILLIS, () -> holder.send(answer));
  }
}
