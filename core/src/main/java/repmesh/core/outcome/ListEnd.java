package repmesh.core.outcome;

import static repmesh.core.host.Timing.NEVER;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * Where a seat's list of finds ends. This is its heartbeat's section.
 *
 * @param searchedMillis it has searched its disk for all outcomes that it had then, being fresh
 * @param position 0 for an empty list
 */
record ListEnd(long searchedMillis, long position) {
  static final ListEnd NONE = new ListEnd(NEVER, 0);

  static ListEnd read(ByteReader in) {
    return new ListEnd(in.number(), in.number());
  }

  void write(ByteWriter out) {
    out.number(searchedMillis);
    out.number(position);
  }
}
