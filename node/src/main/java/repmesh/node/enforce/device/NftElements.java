package repmesh.node.enforce.device;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;

/**
 * Changes the elements of one table's sets over netlink. The numbers are those of {@code
 * linux/netfilter/nf_tables.h}.
 */
final class NftElements {
  /** Three passes over so many IPv6 elements fit the buffer, and one an attribute's 64 KiB. */
  private static final int PER_TRANSACTION = 1_000;

  private static final int BATCH_BEGIN = 0x10;
  private static final int BATCH_END = 0x11;
  static final int SUBSYSTEM = 10;
  private static final int GET_TABLE = SUBSYSTEM << 8 | 1;
  private static final int GET_CHAIN = SUBSYSTEM << 8 | 4;
  private static final int GET_RULE = SUBSYSTEM << 8 | 7;
  static final int NEW_ELEMENTS = SUBSYSTEM << 8 | 12;
  private static final int GET_ELEMENTS = SUBSYSTEM << 8 | 13;
  static final int DELETE_ELEMENTS = SUBSYSTEM << 8 | 14;
  private static final int GET_FLOWTABLE = SUBSYSTEM << 8 | 23;

  private static final int REQUEST = 1;
  private static final int DUMP = 0x300;
  private static final int CREATE = 0x400;
  static final byte INET = 1;
  private static final byte ANY_FAMILY = 0;

  private static final int NESTED = 0x8000;
  static final int TABLE = 1;
  private static final int CHAIN = 2;
  private static final int CHAIN_NAME = 3;
  private static final int SET = 2;
  private static final int ELEMENTS = NESTED | 3;
  private static final int ELEMENT = NESTED | 1;
  private static final int KEY = NESTED | 1;
  private static final int VALUE = 1;
  private static final int TIMEOUT = 4;
  private static final int TABLE_HANDLE = 4;
  private static final int RULE_HANDLE = 3;
  private static final int TABLE_FLAGS = 2;
  private static final int RULE_EXPRESSIONS = 4;
  private static final int TYPE_BITS = 0x3fff;

  private final Netlink netlink = new Netlink();
  private final String table;
  private ByteBuffer out = netlink.request();

  /** Each is done in one transaction, so no packet sees a step of it. */
  enum Edit {
    /** Into a set that is known not to have them. */
    FILL(NEW_ELEMENTS),
    /** Before Linux 6.12, adding an element again leaves its timeout as it was. */
    RENEW(NEW_ELEMENTS, DELETE_ELEMENTS, NEW_ELEMENTS),
    /** Deleting an element that has expired would abort the transaction. */
    REMOVE(NEW_ELEMENTS, DELETE_ELEMENTS);

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<Integer> steps;

    Edit(Integer... steps) {
      this.steps = List.of(steps);
    }
  }

  NftElements(String table) throws IOException {
    this.table = table;
  }

  void edit(Edit edit, String set, List<Prefix> prefixes, long timeoutMillis) throws IOException {
    for (int from = 0; from < prefixes.size(); from += PER_TRANSACTION) {
      List<Prefix> some = prefixes.subList(from, Math.min(prefixes.size(), from + PER_TRANSACTION));
      out = netlink.request();
      message(BATCH_BEGIN, 0, () -> {});
      for (int step : edit.steps) {
        message(step, CREATE, () -> elements(set, some, step == NEW_ELEMENTS ? timeoutMillis : 0));
      }
      message(BATCH_END, 0, () -> {});
      netlink.exchange();
    }
  }

  /** Fails unless the set has it. */
  void require(String set, Prefix prefix) throws IOException {
    out = netlink.request();
    message(GET_ELEMENTS, 0, () -> elements(set, List.of(prefix), 0));
    netlink.exchange();
  }

  /** Slow for a large set. */
  List<Prefix> list(NftSet set) throws IOException {
    out = netlink.request();
    message(
        GET_ELEMENTS,
        DUMP,
        () -> {
          text(TABLE, table);
          text(SET, set.name());
        });
    var found = new ArrayList<Prefix>();
    netlink.exchange(some ->
        values(some, ELEMENTS)
            .flatMap(all -> values(all, ELEMENT))
            .flatMap(element -> values(element, KEY))
            .flatMap(key -> values(key, VALUE))
            .forEach(address -> found.add(Addresses.prefix(address, set.length()))));
    return found;
  }

  /** Its flags, and since Linux 4.16 its handle, which no other table is given. */
  List<String> tableMarks() throws IOException {
    out = netlink.request();
    message(GET_TABLE, 0, () -> text(TABLE, table));
    return marks(TABLE_HANDLE, TABLE_FLAGS);
  }

  /** Each rule's handle and content. The nft command would read every element to answer this. */
  List<String> ruleMarks(String chain) throws IOException {
    out = netlink.request();
    message(
        GET_RULE,
        DUMP,
        () -> {
          text(TABLE, table);
          text(CHAIN, chain);
        });
    return marks(RULE_HANDLE, RULE_EXPRESSIONS);
  }

  /** The names of the table's chains, or none if there is no table. */
  List<String> chains() throws IOException {
    out = netlink.request();
    message(GET_CHAIN, DUMP, () -> {});
    var found = new ArrayList<String>();
    netlink.exchange(chain -> {
      if (values(chain, TABLE).map(Flowtable::text).anyMatch(table::equals)) {
        values(chain, CHAIN_NAME).map(Flowtable::text).forEach(found::add);
      }
    });
    return found;
  }

  /** Those of every table. */
  List<Flowtable> flowtables() throws IOException {
    out = netlink.request();
    message(GET_FLOWTABLE, DUMP, () -> {});
    var found = new ArrayList<Flowtable>();
    netlink.exchange(attributes -> found.add(Flowtable.read(attributes)));
    return found;
  }

  /** The kernel's name for the maker of these edits. Known once it has answered a question. */
  int port() {
    return netlink.port();
  }

  void close() {
    netlink.close();
  }

  /** For each object of the answer, its attributes of those two types. */
  private List<String> marks(int handle, int content) throws IOException {
    var marks = new ArrayList<String>();
    netlink.exchange(object ->
        marks.add(
            Stream.concat(values(object, handle), values(object, content))
                .map(NftElements::hex)
                .collect(Collectors.joining(" "))));
    return marks;
  }

  private static String hex(ByteBuffer value) {
    byte[] bytes = new byte[value.remaining()];
    value.get(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** The values of the attributes of that type, in network order. */
  static Stream<ByteBuffer> values(ByteBuffer attributes, int type) {
    ByteBuffer in = attributes.duplicate().order(ByteOrder.nativeOrder());
    Stream.Builder<ByteBuffer> found = Stream.builder();
    for (int at = 0; at + 4 <= in.limit(); at += (in.getChar(at) + 3) & ~3) {
      if ((in.getChar(at + 2) & TYPE_BITS) == (type & TYPE_BITS)) {
        found.add(in.slice(at + 4, in.getChar(at) - 4));
      }
    }
    return found.build();
  }

  private void elements(String set, List<Prefix> prefixes, long timeoutMillis) {
    text(TABLE, table);
    text(SET, set);
    attribute(ELEMENTS, () -> prefixes.forEach(prefix -> element(prefix, timeoutMillis)));
  }

  private void element(Prefix prefix, long timeoutMillis) {
    attribute(
        ELEMENT,
        () -> {
          attribute(KEY, () -> attribute(VALUE, () -> out.put(Addresses.bytes(prefix))));
          if (timeoutMillis > 0) {
            attribute(TIMEOUT, () -> out.put(ByteBuffer.allocate(8).putLong(timeoutMillis).flip()));
          }
        });
  }

  private void message(int type, int flags, Runnable attributes) {
    int start = out.position();
    out.putInt(0).putChar((char) type).putChar((char) (REQUEST | flags)).putLong(0);
    out.put(new byte[] {type == GET_FLOWTABLE ? ANY_FAMILY : INET, 0, 0, SUBSYSTEM});
    attributes.run();
    out.putInt(start, out.position() - start);
  }

  private void text(int type, String text) {
    attribute(type, () -> out.put(text.getBytes(US_ASCII)).put((byte) 0));
  }

  private void attribute(int type, Runnable value) {
    int start = out.position();
    out.putChar((char) 0).putChar((char) type);
    value.run();
    out.putChar(start, (char) (out.position() - start));
    while (out.position() % 4 != 0) {
      out.put((byte) 0);
    }
  }
}
