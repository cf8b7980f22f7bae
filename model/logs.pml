/*
 * One author's log: the tail, witnesses and keepers, marks, final heads and reads, a thief, and
 * machines that are put back. docs/testing.md says what it shows, and logs.checks what is run.
 *
 * Pages are numbered in the order in which they are signed, and 0 is the empty log. Sets of
 * pages are bit masks. There are no channels: a page that was ever sent can reach any seat at
 * any time, and a receipt or endorsement that was ever given can be counted at any time. So every
 * cut is covered, into any number of sides. Liars have no state. They give every receipt and
 * endorsement, and know of no page when asked. They may be every relay, which then delays, repeats
 * or drops whatever it carries. A seat may give a receipt for any page on its line, unasked.
 *
 * An answer to a reader's poll says what an endorsement says, and is counted alike. So `final` is
 * also all that a read can give, local or not.
 */

/* The mesh. The defaults are 7 seats that all witness the log: the author, a liar and five more. */
#ifndef WITNESSES
#define WITNESSES 5 /* honest ones, as are the keepers and the listeners, who give only their marks */
#endif
#ifndef KEEPERS
#define KEEPERS 0
#endif
#ifndef LISTENERS
#define LISTENERS 0
#endif
#ifndef LYING_WITNESSES
#define LYING_WITNESSES 1
#endif
#ifndef LYING_KEEPERS
#define LYING_KEEPERS 0
#endif
#ifndef F
#define F 1 /* the liars that the rules allow for */
#endif
#ifndef TO_COVER
#define TO_COVER ((1 + WITNESSES + LYING_WITNESSES) / 2 + 1) /* cells, with the author's */
#endif
#ifndef TO_PROVE
#define TO_PROVE (F + 2)
#endif
#define W ((N + F) / 2 + 1)
#ifndef TO_MARK
#define TO_MARK W /* seats, with the author, for a page to be stored */
#endif
#ifndef TO_ACKNOWLEDGE
#define TO_ACKNOWLEDGE (W + F) /* the same, for the fast path */
#endif
#define TO_VOUCH (MAX(F, 1) + 1) /* seats besides the author, as are the next three */
#ifndef TO_HOLD_FINAL
#define TO_HOLD_FINAL TO_FINAL /* for the second path */
#endif
#ifndef TO_ANSWER
#define TO_ANSWER (W - (F == 0 && N % 2 == 0))
#endif
#ifndef TO_FINAL
#define TO_FINAL MAX(W - 1, (N - 1) / 2 + 1)
#endif

/* The world. Power cuts and restarts come at any time. */
#ifndef PAGES
#define PAGES 2
#endif
#ifndef WIPES
#define WIPES 0 /* of holders' data folders. The author's may be wiped at any time */
#endif
#ifndef AUTHOR_SNAPSHOTS
#define AUTHOR_SNAPSHOTS 0
#endif
#ifndef HOLDER_SNAPSHOTS
#define HOLDER_SNAPSHOTS 0
#endif
#ifndef THIEF
#define THIEF false
#endif
#ifndef CHECKPOINTS
#define CHECKPOINTS false
#endif
#ifndef READS
#define READS false /* checks that too few seats could say that the log ends before an acknowledged page */
#endif
#ifndef SECOND_PATH
#define SECOND_PATH false /* seats keep their final heads, vouch for them, and give receipts for them */
#endif
#ifndef MARKS_ONLY
#define MARKS_ONLY false /* leaves copies out, and a seat syncs, pledges and endorses a page as it hears it */
#endif
#ifndef MAY_HIDE
#define MAY_HIDE false /* lets the search go on past an acknowledged page that honest seats cannot prove */
#endif
#ifndef MAY_DISPLACE
#define MAY_DISPLACE false /* lets the search go on past a final rival of an acknowledged page */
#endif

/* The rules. Each check that must fail turns one off. */
#ifndef SYNCS_TAIL_FIRST
#define SYNCS_TAIL_FIRST true
#endif
#ifndef TAIL_KEEPS_UNSTORED
#define TAIL_KEEPS_UNSTORED true
#endif
#ifndef KEEPS_FOLLOWED_PAGES
#define KEEPS_FOLLOWED_PAGES true /* a tail has any length, so a later page does not show one to be stored */
#endif
#ifndef IN_ORDER
#define IN_ORDER true
#endif
#ifndef ASKS_AFTER_REBOOT
#define ASKS_AFTER_REBOOT true
#endif
#ifndef ACKNOWLEDGES_ONCE_SETTLED
#define ACKNOWLEDGES_ONCE_SETTLED true
#endif
#ifndef ANSWERS_NAME_THE_PAGE
#define ANSWERS_NAME_THE_PAGE true
#endif
#ifndef RECEIPT_SYNCS_MARK
#define RECEIPT_SYNCS_MARK true
#endif
#ifndef CHECKPOINT_SYNCS_MARK
#define CHECKPOINT_SYNCS_MARK true
#endif
#ifndef RECEIPT_SYNCS_FINAL
#define RECEIPT_SYNCS_FINAL true
#endif
#ifndef COUNTS_LATER_FINALS
#define COUNTS_LATER_FINALS true
#endif
#ifndef CHECKS_TAGS
#define CHECKS_TAGS true
#endif
#ifndef TAGS_END_WITH_THE_ASKERS_RUN
#define TAGS_END_WITH_THE_ASKERS_RUN true
#endif
#ifndef RECEIPTS_END_WITH_THE_SEATS_RUN
#define RECEIPTS_END_WITH_THE_SEATS_RUN true
#endif
#ifndef REFUSES_RIVALS
#define REFUSES_RIVALS true
#endif
#ifndef KEEPS_FIRST_PAGE
#define KEEPS_FIRST_PAGE true
#endif
#ifndef MARK_STAYS_ON_LINE
#define MARK_STAYS_ON_LINE true
#endif

#define HONEST (WITNESSES + KEEPERS + LISTENERS)
#define LIARS (LYING_WITNESSES + LYING_KEEPERS)
#define N (1 + HONEST + LIARS)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define BIT(p) (1 << (p))
#define HAS(set, p) (((set) & BIT(p)) != 0)
#define FOLLOWS(p, q) ((q) == 0 || HAS(line[p], q))
#define RIVALS(p, q) (!FOLLOWS(p, q) && !FOLLOWS(q, p))
#define ROLE(s) ((s) < WITNESSES -> 0 : ((s) < WITNESSES + KEEPERS -> 1 : 2))

byte signed_pages, parent[PAGES + 1], number[PAGES + 1], line[PAGES + 1];

/* The author. Its tail has the pages after saved_stored whole. */
byte tail, saved_tail, stored, saved_stored;
bool settled = true;

/* Each honest seat: its data folder, its mark in memory and beside its key, and what it has said. */
byte disk[HONEST], mark[HONEST], saved_mark[HONEST], receipts[HONEST], endorsed[HONEST];
byte final_head[HONEST], final_receipt[HONEST];
bool answered[HONEST], lost_disk[HONEST];

/* What only the checks know. The owner goes on acknowledging after a theft. */
byte ever_stored, acknowledged, final, wipes, author_snapshots, holder_snapshots;
bool stolen;

/* Scratch, which is zero between steps. */
byte seat, page, i, j, count, more;
bool stepped;

/* These only give a name to each failed assertion. */
bool no_fork = true, no_loss = true, no_gap = true, no_repeat = true;
bool one_final_line = true, no_final_rival = true, no_early_end = true, readable = true;

inline demand(name, condition) {
  name = (condition);
  assert(name)
}

inline new_page(after) {
  signed_pages++;
  parent[signed_pages] = after;
  number[signed_pages] = number[after] + 1;
  line[signed_pages] = line[after] | BIT(signed_pages)
}

inline sign() {
  new_page(tail);
  tail = signed_pages;
  for (i : 1 .. signed_pages) { /* An honest key never forks, unless its machine is put back. */
    demand(no_fork, stolen || author_snapshots > 0 || !RIVALS(i, tail))
  }
  saved_tail = (SYNCS_TAIL_FIRST -> tail : saved_tail);
  saved_stored = (TAIL_KEEPS_UNSTORED -> stored : parent[tail])
}

inline hear() {
  mark[seat] =
    (FOLLOWS(page, mark[seat]) || (!MARK_STAYS_ON_LINE && number[page] > number[mark[seat]])
      -> page : mark[seat])
}

inline hold() {
  hear();
  count = REFUSES_RIVALS && RIVALS(page, mark[seat]);
  for (i : 1 .. signed_pages) {
    more = (HAS(disk[seat], i) && number[i] == number[page] && i != page -> BIT(i) : more)
  }
  if
  :: count == 0 && (more == 0 || !KEEPS_FIRST_PAGE) ->
    disk[seat] = disk[seat] & ~more | BIT(page);
    saved_mark[seat] = (RECEIPT_SYNCS_MARK -> mark[seat] : saved_mark[seat]);
    receipts[seat] = receipts[seat] | BIT(page)
  :: else
  fi
}

inline give_mark() {
  saved_mark[seat] = (RECEIPT_SYNCS_MARK -> mark[seat] : saved_mark[seat]);
  receipts[seat] = receipts[seat] | line[page]
}

/* A receipt for a page says that the mark has reached it, and so covers all pages before. */
inline count_marks() {
  j = 1 + LIARS;
  for (i : 0 .. HONEST - 1) {
    more = 0;
    for (count : 1 .. signed_pages) { more = more || (HAS(receipts[i], count) && FOLLOWS(count, page)) }
    j = j + more
  }
}

inline store() {
  count_marks();
  count = LYING_WITNESSES;
  more = LYING_KEEPERS;
  for (i : 0 .. HONEST - 1) {
    count = count + (ROLE(i) == 0 && HAS(receipts[i], page));
    more = more + (ROLE(i) == 1 && HAS(receipts[i], page))
  }
  if
  :: j >= TO_MARK && (MARKS_ONLY
      || (1 + count >= TO_COVER && (count + more >= TO_PROVE || more >= LYING_KEEPERS + 2))) ->
    /* A disk that is lost from now on is excused, and one that is gone already is not. */
    count = 0;
    for (i : 0 .. HONEST - 1) { count = count + HAS(disk[i], page) }
    demand(no_loss, count >= 2 || wipes == 0 || HAS(ever_stored, page) || MARKS_ONLY);
    ever_stored = (WIPES > 0 -> ever_stored | BIT(page) : 0);
    stored = page
  :: else
  fi
}

inline acknowledge() {
  count_marks();
  count = LIARS;
  for (i : 0 .. HONEST - 1) { count = count + FOLLOWS(final_receipt[i], page) }
  acknowledged =
    (j >= TO_ACKNOWLEDGE || (SECOND_PATH && count >= TO_HOLD_FINAL) -> acknowledged | BIT(page) : acknowledged)
}

inline take_final() {
  mark[seat] = (FOLLOWS(mark[seat], page) -> mark[seat] : page);
  if
  :: SECOND_PATH ->
    final_head[seat] = page;
    final_receipt[seat] = page;
    saved_mark[seat] = (RECEIPT_SYNCS_FINAL -> mark[seat] : saved_mark[seat])
  :: else
  fi
}

/* The honest seats that a reader sees vouch for a head. It can place a later one only on its own line. */
inline count_vouchers(reader, head) {
  count = 0;
  for (i : 0 .. HONEST - 1) {
    count = count + (final_head[i] == head
      || (COUNTS_LATER_FINALS && FOLLOWS(final_head[i], head) && FOLLOWS(mark[reader], final_head[i])))
  }
}

/*
 * With all honest seats in reach and every liar silent, W marks prove the page. Or else every
 * honest seat has it as final, once none can learn more from the others' word.
 */
inline check_readable() {
  count = 1;
  more = 0;
  for (i : 0 .. HONEST - 1) {
    count = count + FOLLOWS(saved_mark[i], page);
    more = more + FOLLOWS(final_head[i], page)
  }
  if
  :: count < W && more < HONEST ->
    more = 0;
    for (seat : 0 .. HONEST - 1) {
      for (j : 1 .. signed_pages) {
        count_vouchers(seat, j);
        more = more || (count >= TO_VOUCH && number[j] > number[final_head[seat]])
      }
    }
    demand(readable, more)
  :: else
  fi
}

inline answer() {
  answered[seat] = (ANSWERS_NAME_THE_PAGE -> FOLLOWS(tail, mark[seat]) : number[mark[seat]] <= number[tail]);
  for (i : 1 .. signed_pages) {
    answered[seat] = answered[seat] && !(HAS(disk[seat], i) && number[i] > number[tail])
  }
  count = LIARS;
  for (i : 0 .. HONEST - 1) { count = count + answered[i] }
  if
  :: count >= TO_ANSWER -> settled = true; saved_tail = tail; forget_answers()
  :: else
  fi
}

inline forget_answers() {
  for (i : 0 .. HONEST - 1) { answered[i] = false }
}

inline endorse() {
  saved_mark[seat] = (CHECKPOINT_SYNCS_MARK -> mark[seat] : saved_mark[seat]);
  endorsed[seat] = endorsed[seat] | line[mark[seat]];
  for (j : 1 .. signed_pages) {
    count = LIARS;
    for (i : 0 .. HONEST - 1) { count = count + HAS(endorsed[i], j) }
    final = (count >= TO_FINAL -> final | BIT(j) : final)
  }
}

inline start_author() {
  tail = saved_tail;
  stored = saved_stored;
  if
  :: TAGS_END_WITH_THE_ASKERS_RUN -> forget_answers()
  :: else
  fi
}

inline check() {
  for (page : 1 .. signed_pages) {
    count = LIARS;
    for (i : 0 .. HONEST - 1) { count = count + !FOLLOWS(saved_mark[i], page) }
    demand(no_early_end, count < TO_ANSWER || !HAS(acknowledged, page) || !READS);
    count = 0;
    for (i : 0 .. HONEST - 1) {
      count = count + (HAS(disk[i], page) || (ROLE(i) < 2 && lost_disk[i] && HAS(receipts[i], page)))
    }
    /* Two honest copies besides the author's, of each page that is acknowledged or has left the tail. */
    demand(no_loss, count >= 2 || !HAS(acknowledged, page) || MARKS_ONLY);
    demand(no_gap, count >= 2 || !HAS(line[saved_stored], page) || stolen || MARKS_ONLY);
    for (j : 1 .. signed_pages) {
      if
      :: RIVALS(page, j) ->
        demand(no_repeat, !(HAS(acknowledged, page) && HAS(acknowledged, j)));
        demand(one_final_line, !(HAS(final, page) && HAS(final, j)));
        demand(no_final_rival, !(HAS(acknowledged, page) && HAS(final, j)) || MAY_DISPLACE)
      :: else
      fi
    }
    if
    :: HAS(acknowledged, page) && !MAY_HIDE -> check_readable()
    :: else
    fi
  }
}

#define RANK(s) (disk[s] | receipts[s] << 5 | endorsed[s] << 10 | mark[s] << 15 | saved_mark[s] << 18 \
  | answered[s] << 21 | lost_disk[s] << 22 | final_head[s] << 23 | final_receipt[s] << 26)
#define SWAP(of) count = of[j]; of[j] = of[j - 1]; of[j - 1] = count

/* Seats of one role are alike, so they are kept sorted, which saves most states. */
inline sort_seats() {
  for (i : 1 .. HONEST - 1) {
    for (j : 1 .. HONEST - i) {
      if
      :: ROLE(j) == ROLE(j - 1) && RANK(j) > RANK(j - 1) ->
        SWAP(disk); SWAP(receipts); SWAP(endorsed); SWAP(mark); SWAP(saved_mark);
        SWAP(answered); SWAP(lost_disk); SWAP(final_head); SWAP(final_receipt)
      :: else
      fi
    }
  }
}

#define STEP(guard, action) :: d_step { guard -> action; stepped = true }

active proctype mesh() {
  do
  :: atomic {
    select (seat : 0 .. HONEST - 1);
    select (page : 0 .. signed_pages);
    if
    STEP(seat == 0 && page == tail && settled && signed_pages < PAGES, sign())
    STEP(seat == 0 && page > 0 && FOLLOWS(tail, page)
        && (IN_ORDER -> parent[page] == stored : number[page] > number[stored]),
      store())
    STEP(seat == 0 && page > 0 && FOLLOWS(stored, page) && (settled || !ACKNOWLEDGES_ONCE_SETTLED),
      acknowledge())
    STEP(seat == 0 && page > 0 && !settled && parent[page] == tail,
      tail = page; stored = (KEEPS_FOLLOWED_PAGES -> stored : parent[page]))
    STEP(page == 0 && !settled && !answered[seat], answer())
    STEP(page > 0 && !FOLLOWS(mark[seat], page) && !MARKS_ONLY, hear())
    STEP(page > 0 && FOLLOWS(page, mark[seat]) && MARKS_ONLY, hear(); give_mark(); endorse())
    STEP(page > 0 && ROLE(seat) < 2 && !HAS(disk[seat], page), hold())
    STEP(page > 0 && ROLE(seat) == 2 && !MARKS_ONLY && TO_MARK > 0 && FOLLOWS(mark[seat], page) && !HAS(receipts[seat], page),
      give_mark())
    STEP(page == 0 && CHECKPOINTS && !MARKS_ONLY && (line[mark[seat]] & ~endorsed[seat]) != 0, endorse())
    STEP(HAS(final, page) && number[page] > number[final_head[seat]], take_final())

    STEP(seat == 0 && page == 0, start_author())
    STEP(page == 0 && mark[seat] != saved_mark[seat], mark[seat] = saved_mark[seat])
    STEP(page == 0 && !RECEIPT_SYNCS_FINAL, final_head[seat] = 0; mark[seat] = saved_mark[seat])
    STEP(page == 0 && wipes < WIPES && disk[seat] != 0,
      wipes++; disk[seat] = 0; lost_disk[seat] = true; mark[seat] = saved_mark[seat];
      receipts[seat] = (RECEIPTS_END_WITH_THE_SEATS_RUN -> receipts[seat] & ever_stored : receipts[seat]))
    STEP(page > 0 && !CHECKS_TAGS && !HAS(receipts[seat], page), receipts[seat] = receipts[seat] | BIT(page))
    STEP(holder_snapshots < HOLDER_SNAPSHOTS && FOLLOWS(saved_mark[seat], page) && page != saved_mark[seat],
      holder_snapshots++; disk[seat] = disk[seat] & line[page]; lost_disk[seat] = true;
      mark[seat] = page; saved_mark[seat] = page)
    STEP(seat == 0 && author_snapshots < AUTHOR_SNAPSHOTS && FOLLOWS(saved_tail, page),
      author_snapshots++; saved_tail = page; saved_stored = 0; settled = !ASKS_AFTER_REBOOT;
      start_author())
    STEP(seat == 0 && THIEF && signed_pages < PAGES, stolen = true; new_page(page))
    :: else
    fi;
    d_step {
      if
      :: stepped -> check(); sort_seats()
      :: else
      fi;
      seat = 0; page = 0; i = 0; j = 0; count = 0; more = 0; stepped = false
    }
  }
  od
}
