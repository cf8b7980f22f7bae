package repmesh.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.Allowance;
import repmesh.core.log.Body;
import repmesh.core.log.Excerpt;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.wire.Message;
import repmesh.core.wire.Wire;
import repmesh.node.fuzz.MemoryMesh.Said;

/** The inside of a page: its news and its entries. What is read can be written and read again. */
final class PageTarget implements Target {
  @Override
  public void take(byte[] input) {
    survivesRewriting(input, PageTarget::readInOneOrder, News::write);
    survivesRewriting(input, Body::read, Body::write);
    hasNoOtherEncoding(input);
    survivesRewriting(input, Prefix::read, PageTarget::writeByWayOfText);
  }

  @Override
  public List<byte[]> seeds() {
    Page page = fullestPage(MemoryMesh.honestTraffic());
    Prefix prefix = Cast.VERDICTS.getLast().prefix();
    var notices = new News(List.of(), List.of(new Notice(prefix, true, Cast.START_MILLIS)));
    return List.of(
        page.news(),
        page.body(),
        ByteWriter.encode(notices::write),
        ByteWriter.encode(
            News.NONE.carrying(List.of(Excerpt.of(page, BitSet.valueOf(new long[] {1}))))::write),
        ByteWriter.encode(prefix::write));
  }

  static Page fullestPage(List<Said> traffic) {
    return traffic.stream()
        .map(said -> Wire.decode(said.frame()))
        .<Page>mapMulti((message, pages) -> {
          if (message instanceof Message.Hold hold) {
            pages.accept(hold.draft().page());
          }
        })
        .max(Comparator.comparingInt(Page::weight))
        .orElseThrow();
  }

  /**
   * The same items in any order are the same bytes, and those are no more than the items pay for.
   */
  private static void hasNoOtherEncoding(byte[] input) {
    News news;
    try {
      news = News.decode(input);
    } catch (MalformedException _) {
      return;
    }
    assertThat(
            ByteWriter.encode(
                new News(
                        news.items().reversed(),
                        news.notices(),
                        news.excerpts(),
                        news.owes(),
                        news.roundsLeft(),
                        news.answers(),
                        news.promptAgeMillis(),
                        news.setBacks())
                    ::write))
        .isEqualTo(input);
    assertThat(Allowance.itemsIn(news.size(), input.length)).isEqualTo(news.size());
  }

  /** Items have no order, and a liar may send its groups in any. */
  private static News readInOneOrder(ByteReader in) {
    News news = News.read(in);
    return new News(
        news.items().stream().sorted(Comparator.comparing(News.Item::toString)).toList(),
        news.notices(),
        news.excerpts(),
        news.owes(),
        news.roundsLeft(),
        news.answers(),
        news.promptAgeMillis(),
        news.setBacks());
  }

  /** The API shows a prefix as text, and a client must be able to ask for what it was shown. */
  private static void writeByWayOfText(Prefix prefix, ByteWriter out) {
    Prefix.parse(prefix.toString()).write(out);
  }

  private static <T> void survivesRewriting(
      byte[] input, Function<ByteReader, T> read, BiConsumer<T, ByteWriter> write) {
    T value;
    try {
      value = ByteReader.decode(input, read);
    } catch (MalformedException _) {
      return;
    }
    byte[] again = ByteWriter.encode(out -> write.accept(value, out));
    assertThat(ByteReader.decode(again, read)).isEqualTo(value);
  }
}
