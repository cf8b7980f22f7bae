package repmesh.core.trust;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.Reporter;

/**
 * Every reporter's account for one kind of claim. After each minute the {@link SharedDebt} is
 * written off. If it stayed, it would hide liars for hours, and would sink the last few seats to
 * repay it.
 */
final class Ledger {
  private final Int2ObjectMap<Account> accounts = new Int2ObjectLinkedOpenHashMap<>();
  private int firstOpen;

  /** By open minute, as of the last {@link #writeOff}. */
  private final WriteOff[] writeOffs = new WriteOff[Minutes.OPEN];

  Ledger() {
    Arrays.fill(writeOffs, WriteOff.NONE);
  }

  /** Gives a seat an account, unless it has one. */
  void open(int seat, Debt debt) {
    if (!accounts.containsKey(seat)) {
      accounts.put(seat, new Account(debt));
    }
  }

  boolean isOpen(int minute) {
    return minute >= firstOpen && minute < firstOpen + Minutes.OPEN;
  }

  /** Scores claims, or with a negative number takes them back. A closed minute stays as it is. */
  void add(int seat, int minute, boolean wrong, int claims) {
    Account account = accounts.get(seat);
    if (account != null && isOpen(minute)) {
      account.add(minute - firstOpen, wrong, claims);
    }
  }

  /** Scores a claim on confirmations from before the node caught up. */
  void addOld(int seat, int minute, boolean wrong) {
    Account account = accounts.get(seat);
    if (account != null && isOpen(minute)) {
      account.addOld(minute - firstOpen, wrong);
    }
  }

  /** Works out the open minutes' write-offs anew, and returns their sum. */
  int writeOff(SharedDebt shared) {
    int[] seats = shared.seats();
    var debts = new Debt[Arrays.stream(seats).max().orElse(0) + 1];
    for (int seat : seats) {
      debts[seat] = accounts.get(seat).closed();
    }
    var after = new Debt[debts.length];
    for (int minute = 0; minute < Minutes.OPEN; minute++) {
      for (int seat : seats) {
        after[seat] = accounts.get(seat).after(minute, debts[seat]);
      }
      var first =
          new WriteOff(
              shared.in(seat -> Debt.FORGIVEN + WriteOff.gained(debts[seat], after[seat])), 0);
      int ofAll = shared.in(seat -> first.leaves(debts[seat], after[seat]).errors());
      writeOffs[minute] = new WriteOff(first.ofNew(), ofAll);
      for (int seat : seats) {
        debts[seat] = writeOffs[minute].leaves(debts[seat], after[seat]);
      }
    }
    return Arrays.stream(writeOffs).mapToInt(WriteOff::most).sum();
  }

  Debt debt(int seat) {
    return accounts.get(seat).debtAfter(Minutes.OPEN, writeOffs);
  }

  int lately(int seat, boolean wrong) {
    return accounts.get(seat).lately(wrong);
  }

  void advance(long nowMillis, SharedDebt shared) {
    int minutes = Minutes.firstOpen(nowMillis) - firstOpen;
    if (minutes != 0) {
      writeOff(shared);
      accounts.values().forEach(account -> account.shift(minutes, writeOffs));
      firstOpen += minutes;
      writeOff(shared);
    }
  }

  void endReplay() {
    accounts.values().forEach(Account::endReplay);
  }

  void write(ByteWriter out) {
    out.number(firstOpen);
    out.number(accounts.size());
    accounts.forEach((seat, account) -> {
      out.number(seat);
      account.write(out);
    });
  }

  void restore(ByteReader in) {
    firstOpen = in.integer();
    for (int left = in.integer(); left > 0; left--) {
      accounts.put(Reporter.readNumber(in), Account.read(in));
    }
  }

  /**
   * Writes what closed minutes left to the first so many seats. It also says what the next minute
   * will leave, since that one may close before the reader has it.
   */
  void writeClosed(ByteWriter out, int seats) {
    out.number(firstOpen);
    out.number(seats);
    for (int minutes = 0; minutes <= 1; minutes++) {
      for (int seat = 0; seat < seats; seat++) {
        Account account = accounts.get(seat);
        out.number(account == null ? 0 : account.debtAfter(minutes, writeOffs).errors());
      }
    }
  }

  /**
   * Reads a peer's {@link #writeClosed}: its errors by seat, as of this ledger's closed minutes.
   */
  int[] readClosed(ByteReader in) {
    boolean isBehind = in.integer() < firstOpen;
    var debts = new int[in.upTo(Math.min(Reporter.FIRST_GUEST, in.remaining()))];
    for (int minutes = 0; minutes <= 1; minutes++) {
      for (int seat = 0; seat < debts.length; seat++) {
        int errors = in.upTo(Debt.MOST);
        if (minutes == 0 || isBehind) {
          debts[seat] = errors;
        }
      }
    }
    return debts;
  }

  /** The counts of the open minutes, for the first so many seats. */
  byte[] openCounts(int seats) {
    var out = new ByteWriter();
    out.number(firstOpen);
    for (int seat = 0; seat < seats; seat++) {
      Account account = accounts.get(seat);
      for (int i = 0; i < Account.COUNTS; i++) {
        out.number(account == null ? 0 : account.count(i));
      }
    }
    return out.toBytes();
  }

  /**
   * Takes the peers' {@link #openCounts}. A replay alone would find other claims than they did: it
   * weighs old confirmations by the say that their authors have now.
   */
  void adoptOpen(List<ByteReader> peers, int seats, int liarsAtMost) {
    pollOpen(peers, seats, liarsAtMost, Account::adopt);
  }

  /** Takes the peers' {@link #openCounts} only where a difference has come to stay. */
  void alignOpen(List<ByteReader> peers, int seats, int liarsAtMost) {
    pollOpen(peers, seats, liarsAtMost, Account::align);
  }

  private void pollOpen(
      List<ByteReader> peers, int seats, int liarsAtMost, BiConsumer<Account, int[]> take) {
    if (peers.size() <= liarsAtMost) {
      return;
    }
    List<OpenCounts> answers = peers.stream().map(in -> new OpenCounts(in, firstOpen)).toList();
    var poll = new Poll(peers.size(), liarsAtMost);
    for (int seat = 0; seat < seats; seat++) {
      answers.forEach(OpenCounts::nextSeat);
      Account account = accounts.get(seat);
      if (account != null) {
        int[] counts = new int[Account.COUNTS];
        for (int i = 0; i < counts.length; i++) {
          for (OpenCounts answer : answers) {
            poll.add(answer.count(i));
          }
          counts[i] = poll.close(account.count(i));
        }
        take.accept(account, counts);
      }
    }
  }

  /** Takes the peers' word for the closed minutes, as far as liars cannot have shaped it. */
  void adopt(List<int[]> peers, int seats, int liarsAtMost) {
    var errors = new Poll(peers.size(), liarsAtMost);
    for (int seat = 0; seat < seats; seat++) {
      Account account = accounts.get(seat);
      if (account == null) {
        continue;
      }
      for (int[] peer : peers) {
        if (seat < peer.length) {
          errors.add(peer[seat]);
        }
      }
      account.owe(new Debt(errors.close(account.closed().errors()), 0));
    }
  }
}
