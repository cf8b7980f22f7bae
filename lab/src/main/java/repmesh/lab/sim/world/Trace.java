package repmesh.lab.sim.world;

import java.util.function.Consumer;
import repmesh.core.log.Draft;
import repmesh.core.log.Header;
import repmesh.core.log.Relayed;
import repmesh.core.wire.Message;

/** Where the story of a run is told, a line at a time, and whether every message is part of it. */
public record Trace(Consumer<String> lines, boolean withMessages) {
  public static final Trace NONE = new Trace(_ -> {}, false);

  /** A message without its bytes, with each page as {@code reporter#number}. */
  static String describe(Message message) {
    return switch (message) {
      case Message.AskTail(var claim) -> "AskTail " + claim.incarnation();
      case Message.Tail(var asked, _, var claim, var sealed, var draft, _, _, _) ->
          "Tail asked=%d claim=%s sealed=%s draft=%s"
              .formatted(
                  asked,
                  claim == null ? "none" : claim.incarnation(),
                  sealed == null ? "none" : place(sealed.header()),
                  draft == null ? "none" : place(draft));
      case Message.Hold(var draft) -> "Hold " + place(draft);
      case Message.DraftCopy(var draft) -> "DraftCopy " + place(draft);
      case Message.Seal seal -> "Seal " + seal.number();
      case Message.Keep(var page) -> "Keep " + place(page.header());
      case Message.Fetched fetched ->
          "Fetched " + fetched.pages().stream().map(page -> place(page.header())).toList();
      case Message.Relay relay -> "Relay " + relay.pages().stream().map(Trace::place).toList();
      case Message.Pulled pulled ->
          "Pulled " + pulled.bulletins().stream().map(Trace::place).toList();
      case Message.Heads heads ->
          "Heads "
              + heads.heads().stream().map(head -> head.reporter() + "#" + head.number()).toList();
      case Message.Changes changes -> "Changes " + changes.next() + ", lag " + changes.lagMillis();
      case Message.Papers _, Message.NodeSummary _, Message.AskChanges _ ->
          message.getClass().getSimpleName();
      default -> message.toString();
    };
  }

  private static String place(Relayed page) {
    return page.reporter() + "#" + page.number();
  }

  private static String place(Draft draft) {
    return "%s(%d.%d)".formatted(place(draft.header()), draft.incarnation(), draft.attempt());
  }

  private static String place(Header header) {
    return header.reporter() + "#" + header.number();
  }
}
