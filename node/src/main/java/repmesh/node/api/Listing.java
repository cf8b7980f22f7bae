package repmesh.node.api;

import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** A JSON object that ends in a list of any length, rendered a piece at a time. */
final class Listing<T> implements Source {
  /**
   * The most that a listed item keeps on the heap: itself, its prefix and its place in the list.
   */
  static final int ITEM_BYTES = 72;

  private static final int SHORT_LIST = 256;

  private final ByteArrayOutputStream piece = new ByteArrayOutputStream();
  private final JsonGenerator out = Json.generator(piece);
  private final Iterator<T> items;
  private final BiConsumer<T, JsonGenerator> itemFields;
  private final Runnable release;

  private Listing(List<T> items, BiConsumer<T, JsonGenerator> itemFields, Runnable release) {
    this.items = items.iterator();
    this.itemFields = itemFields;
    this.release = release;
  }

  /** An object of the fields that {@code head} writes, and then the list under {@code name}. */
  static <T> Answer answer(
      Budget budget,
      Consumer<JsonGenerator> head,
      String name,
      List<T> items,
      BiConsumer<T, JsonGenerator> itemFields) {
    long bytes = items.size() <= SHORT_LIST ? 0 : (long) items.size() * ITEM_BYTES;
    if (bytes > 0) {
      budget.take(bytes);
    }
    var listing = new Listing<>(items, itemFields, () -> budget.giveBack(bytes));
    listing.out.writeStartObject();
    head.accept(listing.out);
    listing.out.writeArrayPropertyStart(name);
    return bytes == 0
        ? Answer.ok(Answer.JSON, listing.render(Integer.MAX_VALUE))
        : new Answer.Streamed(Answer.JSON, Map.of(), listing);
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

  private byte[] render(int enoughBytes) {
    while (items.hasNext() && piece.size() < enoughBytes) {
      out.writeStartObject();
      itemFields.accept(items.next(), out);
      out.writeEndObject();
    }
    if (!items.hasNext()) {
      out.writeEndArray();
      out.writeEndObject();
      out.close();
    }
    byte[] bytes = piece.toByteArray();
    piece.reset();
    return bytes;
  }
}
