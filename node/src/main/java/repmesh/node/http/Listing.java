package repmesh.node.http;

import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** A JSON object that ends in lists of any length, rendered a piece at a time. */
public final class Listing implements Source {
  /**
   * The most that a listed item keeps on the heap: itself, its prefix and its place in the list.
   */
  public static final int ITEM_BYTES = 72;

  /** So many items are rendered at once, and take no budget. */
  public static final int SHORT_LIST = 256;

  /** The name of a list that is the whole answer. */
  private static final String BARE = "";

  private final ByteArrayOutputStream piece = new ByteArrayOutputStream();
  private final JsonGenerator out = Json.generator(piece);
  private final Iterator<? extends Part<?>> parts;
  private final Runnable release;
  private Part<?> part;
  private Iterator<Consumer<JsonGenerator>> items;

  public record Part<T>(String name, List<T> items, BiConsumer<T, JsonGenerator> itemFields) {
    private Iterator<Consumer<JsonGenerator>> writers() {
      return items.stream()
          .<Consumer<JsonGenerator>>map(item -> out -> itemFields.accept(item, out))
          .iterator();
    }
  }

  private Listing(List<? extends Part<?>> parts, Runnable release) {
    this.parts = parts.iterator();
    this.release = release;
    this.part = this.parts.next();
    this.items = part.writers();
  }

  /** An object of the fields that {@code head} writes, and then the list under {@code name}. */
  public static <T> Answer answer(
      Budget budget,
      Consumer<JsonGenerator> head,
      String name,
      List<T> items,
      BiConsumer<T, JsonGenerator> itemFields) {
    return answer(budget, head, List.of(new Part<>(name, items, itemFields)));
  }

  public static Answer answer(
      Budget budget, Consumer<JsonGenerator> head, List<? extends Part<?>> parts) {
    long count = parts.stream().mapToLong(part -> part.items().size()).sum();
    if (count <= SHORT_LIST) {
      Listing listing = new Listing(parts, () -> {}).begin(head);
      return Answer.ok(Answer.JSON, listing.render(Integer.MAX_VALUE));
    }
    return new Answer.Streamed(
        Answer.JSON, Map.of(), streamed(budget, count * ITEM_BYTES, head, parts));
  }

  /** A list with no object around it. */
  public static <T> Answer array(
      Budget budget, List<T> items, BiConsumer<T, JsonGenerator> itemFields) {
    return answer(budget, _ -> {}, BARE, items, itemFields);
  }

  /** The same object, for items that keep {@code bytes} on the heap in all. */
  public static Source streamed(
      Budget budget, long bytes, Consumer<JsonGenerator> head, List<? extends Part<?>> parts) {
    budget.take(bytes);
    return new Listing(parts, () -> budget.giveBack(bytes)).begin(head);
  }

  @Override
  public byte[] next() {
    return render(PIECE_BYTES);
  }

  @Override
  public boolean isFinished() {
    return out.isClosed();
  }

  @Override
  public void close() {
    release.run();
  }

  private Listing begin(Consumer<JsonGenerator> head) {
    if (part.name.equals(BARE)) {
      out.writeStartArray();
      return this;
    }
    out.writeStartObject();
    head.accept(out);
    out.writeArrayPropertyStart(part.name);
    return this;
  }

  private byte[] render(int enoughBytes) {
    while (!out.isClosed() && piece.size() < enoughBytes) {
      if (items.hasNext()) {
        out.writeStartObject();
        items.next().accept(out);
        out.writeEndObject();
      } else {
        endPart();
      }
    }
    byte[] bytes = piece.toByteArray();
    piece.reset();
    return bytes;
  }

  private void endPart() {
    out.writeEndArray();
    if (parts.hasNext()) {
      part = parts.next();
      items = part.writers();
      out.writeArrayPropertyStart(part.name);
    } else {
      // The head may have opened more objects around the lists.
      while (!out.streamWriteContext().inRoot()) {
        out.writeEndObject();
      }
      out.close();
    }
  }
}
