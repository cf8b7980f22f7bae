/*
 * A change of roster: seal, hand over, switch. docs/protocol/rosters.md has the rules, and
 * rosters.checks says what is run.
 *
 * There are three terms: 0 is in force, and 1 and 2 are rivals, or follow each other. One log has
 * one page number, for which the author signs TRUE and a thief FORGED. A certified claim and a
 * change of the policy are handed over as a page is, and have no rival.
 *
 * Sets of honest seats are bit masks. There are no channels: a word that was ever given can be
 * counted at any time, and any seat can be late for as long as it likes, which covers every cut.
 * Liars have no state. They say all that completes a count, until they fall silent for good.
 *
 * With PAGES, one closing is checked over a longer log instead: it covers every page that may have
 * been acknowledged and that a survivor holds, and nothing is added after it.
 */

#ifdef PAGES
#include "rosters-pages.h"
#else

#ifndef SEATS
#define SEATS 5 /* honest ones, in all terms together */
#endif
/* Each term's honest seats that run, its liars, and its seats that are down. */
#ifndef R0
#define R0 31
#endif
#ifndef R1
#define R1 31
#endif
#ifndef R2
#define R2 0 /* no such term */
#endif
#ifndef L0
#define L0 1
#endif
#ifndef L1
#define L1 0
#endif
#ifndef L2
#define L2 0
#endif
#ifndef DOWN0
#define DOWN0 0
#endif
#ifndef THIEF
#define THIEF false
#endif
#ifndef CHECKS_ENDS
#define CHECKS_ENDS true /* an early end is found before a rival, and would hide it */
#endif
#ifndef SILENCE
#define SILENCE false /* whether the liars can fall silent */
#endif
#ifndef WIPES
#define WIPES false /* every copy of a page can be lost, while the marks beside the keys stay */
#endif
#ifndef FORGETS
#define FORGETS 0 /* the seats that can lose both folders, once, after they have signed a closing */
#endif

/* The rules. Each can be broken. */
#ifndef NEEDS_OLD_SEATS
#define NEEDS_OLD_SEATS true
#endif
#ifndef SEAL_STOPS_RECEIPTS
#define SEAL_STOPS_RECEIPTS true
#endif
#ifndef SEAL_STOPS_ENDS
#define SEAL_STOPS_ENDS true
#endif
#ifndef COVERS_PLEDGES
#define COVERS_PLEDGES true
#endif
#ifndef ADOPTS_CLOSING
#define ADOPTS_CLOSING true
#endif
#ifndef CLOSES_FORKED_LOGS
#define CLOSES_FORKED_LOGS true
#endif
#ifndef CARRIES_LOST_PAGES
#define CARRIES_LOST_PAGES true
#endif
#ifndef VOUCHERS_BEYOND_F
#define VOUCHERS_BEYOND_F 1
#endif
#ifndef MOVES_ON
#define MOVES_ON true /* to a later term than the one that it has sealed for */
#endif
#ifndef AWAITS_RIVALS_SEATS
#define AWAITS_RIVALS_SEATS true
#endif
#ifndef WITNESSES_SHORT_BY
#define WITNESSES_SHORT_BY 0 /* of those that a seat asks which has lost its seals */
#endif
#ifndef ONLY_SURE_WITNESSES
#define ONLY_SURE_WITNESSES true
#endif
#ifndef OUTWAITS_OWN_WORDS
#define OUTWAITS_OWN_WORDS true
#endif

#define TRUE 1
#define FORGED 2
#define CLOSED 4
#define WRITTEN (THIEF -> TRUE | FORGED : TRUE)
#define SHOWN (lost -> 0 : WRITTEN)

#define BIT(s) (1 << (s))
#define HAS(set, s) (((set) >> (s)) & 1)
#define SIZE(set) size[(set) & 255]
#define ROSTER(t) roster[t]
#define LIARS(t) liars[t]
#define F(t) ((seats[t] - 1) / 5)
#define W(t) ((seats[t] + F(t)) / 2 + 1)
#define COUNT(set, t) (SIZE((set) & ROSTER(t)) + (silent -> 0 : LIARS(t)))
#define IS_WIDE(set, t) (COUNT(set, t) >= W(t))

/* Set once, and no part of the state. */
hidden byte size[256], roster[3], liars[3], seats[3];

byte term[SEATS]; /* in force at that seat */
byte aim[SEATS];  /* it acts under no term below this */

/* By term: who has acted in it, and who has pledged each page or taken it from a closing. */
byte acting[3];
byte ofTrue[3];
byte ofForged[3];
byte ofClosed[3];

byte sealedFor1; /* from term 0 */
byte left1;      /* sealed for term 2 without having begun term 1 */

/* Who has signed closings. A sealed seat's pledges stand still, so it signs all that it may. */
byte from0To1;
byte from0To2;
byte from1To2;

/* By term, a bit for each row with which it has a proof. */
byte proofs[3];

byte forgot;
byte doubting; /* have lost their seals, and act as sealed */

bool lost;
byte confirmed;
bool silent;

hidden byte no_rival_confirmed, no_early_end, no_made_up_page, no_deadlock;

#define HELD(s, t) (HAS(ofTrue[t], s) * TRUE + HAS(ofForged[t], s) * FORGED + HAS(ofClosed[t], s) * CLOSED)
#define PLEDGERS(page, t) ((page) == TRUE -> ofTrue[t] : ofForged[t])
#define ANY_PLEDGE(t) (ofTrue[t] | ofForged[t] | ofClosed[t])
#define IS_SEALED(s) (aim[s] > term[s] || HAS(doubting, s))

/* A signer can check a page that it has or can fetch, or that an honest seat says it has pledged. */
#define CAN_CHECK(page, t) \
  ((SHOWN & (page)) || (CARRIES_LOST_PAGES && COUNT(PLEDGERS(page, t), t) >= F(t) + VOUCHERS_BEYOND_F) -> 255 : PLEDGERS(page, t))
#define FORK_IS_PROVED (SHOWN == (TRUE | FORGED))

/* The seats whose signatures count for that row of a closing of term t. */
#define ACCEPTING(row, t) ((row) == CLOSED -> (CLOSES_FORKED_LOGS && FORK_IS_PROVED -> 255 : ofClosed[t]) : \
  (((row) == (TRUE | FORGED) && !(CLOSES_FORKED_LOGS && CARRIES_LOST_PAGES) -> 0 : 255) \
   & ((row) & TRUE -> CAN_CHECK(TRUE, t) : (COVERS_PLEDGES -> ~ofTrue[t] : 255)) \
   & ((row) & FORGED -> CAN_CHECK(FORGED, t) : (COVERS_PLEDGES -> ~ofForged[t] : 255)) \
   & ~ofClosed[t]))
#define HANDS_OVER(signers, row, t) IS_WIDE((signers) & ACCEPTING(row, t), t)
#define MAY_PROVE(t, row) (ROSTER(t) && !HAS(proofs[t], (row)) && \
  ((!NEEDS_OLD_SEATS && (row) == 0) \
   || ((t) == 1 -> HANDS_OVER(from0To1, row, 0) : (HANDS_OVER(from0To2, row, 0) || HANDS_OVER(from1To2, row, 1)))))

byte unsealed[3]; /* by term, those who would now bear out that the log ends before the page */

inline check() {
  for (i : 0 .. 2) {
    if
    :: ROSTER(i) ->
      confirmed = confirmed | ((WRITTEN & TRUE) && IS_WIDE(acting[i] & ofTrue[i] & ~ofForged[i], i) -> TRUE : 0);
      confirmed = confirmed | ((WRITTEN & FORGED) && IS_WIDE(acting[i] & ofForged[i] & ~ofTrue[i], i) -> FORGED : 0)
    :: else
    fi
  }
  no_rival_confirmed = confirmed != (TRUE | FORGED);
  assert(no_rival_confirmed);
  /* The same count makes a node fresh without a block, or without a change of the policy. */
  for (i : 0 .. 2) {
    no_early_end = !(CHECKS_ENDS && ROSTER(i) && confirmed && IS_WIDE(unsealed[i] & ~ANY_PLEDGE(i), i));
    assert(no_early_end)
  }
  i = 0
}

inline pledge(page) {
  if
  :: page == TRUE -> ofTrue[term[s]] = ofTrue[term[s]] | BIT(s)
  :: else -> ofForged[term[s]] = ofForged[term[s]] | BIT(s)
  fi;
  check()
}

inline seal(t) {
  if
  :: SEAL_STOPS_ENDS -> unsealed[term[s]] = unsealed[term[s]] & ~BIT(s)
  :: else
  fi;
  sealedFor1 = sealedFor1 | (t == 1 -> BIT(s) : 0);
  left1 = left1 | (t == 2 && term[s] == 0 -> BIT(s) : 0);
  aim[s] = t
}

/* The closing is the seat's own receipt. A mark of its own stays if the closing has no page. */
inline begin(t, row) {
  i = (ADOPTS_CLOSING && row -> row : HELD(s, term[s]));
  unsealed[term[s]] = unsealed[term[s]] & ~BIT(s);
  term[s] = t;
  aim[s] = (aim[s] > t -> aim[s] : t);
  acting[t] = acting[t] | (IS_SEALED(s) -> 0 : BIT(s));
  unsealed[t] = unsealed[t] | (IS_SEALED(s) -> 0 : BIT(s));
  ofTrue[t] = ofTrue[t] | (i & TRUE -> BIT(s) : 0);
  ofForged[t] = ofForged[t] | (i & FORGED -> BIT(s) : 0);
  ofClosed[t] = ofClosed[t] | (i & CLOSED -> BIT(s) : 0);
  check()
}

#define MAY_PLEDGE(page) (HAS(ROSTER(term[s]), s) && (SHOWN & (page)) && !HELD(s, term[s]) \
  && !(SEAL_STOPS_RECEIPTS && IS_SEALED(s)))
/* Seats of the same terms are alike, so they may as well leave term 0 in the order of their numbers. */
#define TERMS(s) (HAS(R0, s) + 2 * HAS(R1, s) + 4 * HAS(R2, s))
#define IS_NEXT (s == 0 || TERMS(s) != TERMS(s - 1) || aim[s - 1] > 0 || HAS(forgot, s - 1))
#define MAY_SEAL(t) (ROSTER(t) && IS_NEXT && HAS(ROSTER(term[s]) | (t == 2 -> R1 : 0), s) && aim[s] < (t) && (MOVES_ON || !IS_SEALED(s)))
#define MAY_BEGIN(t, row) (term[s] < (t) && IS_NEXT && HAS(ROSTER(t), s) && HAS(proofs[t], row))
#define BEGINS(t, row) :: d_step { MAY_BEGIN(t, row) -> begin(t, row) }

/* More proofs only allow more, so all that can be made are made at once. */
inline prove() {
  for (i : 0 .. 9) {
    if
    :: MAY_PROVE(1 + i / 5, i % 5) ->
      no_made_up_page = !(i % 5 & ~WRITTEN & (TRUE | FORGED));
      assert(no_made_up_page);
      proofs[1 + i / 5] = proofs[1 + i / 5] | BIT(i % 5)
    :: else
    fi
  }
  i = 0
}

/* Lost marks count among the f, so only the seal is lost here. The seat goes by term 0 again. */
inline forget() {
  forgot = forgot | BIT(s);
  doubting = doubting | BIT(s);
  unsealed[term[s]] = unsealed[term[s]] & ~BIT(s);
  term[s] = 0;
  aim[s] = 0;
  /* Nobody signs an old turn's closing, so after the wait its word completes no further one. */
  from0To1 = from0To1 & ~(OUTWAITS_OWN_WORDS -> BIT(s) : 0)
}

/* A liar always says that it has no seal. */
#define WITNESSES (unsealed[term[s]] | (ONLY_SURE_WITNESSES -> 0 : doubting & ~BIT(s)))
#define MAY_END_DOUBT (HAS(doubting, s) && aim[s] == term[s] \
  && COUNT(WITNESSES, term[s]) >= seats[term[s]] - W(term[s]) + F(term[s]) + 1 - WITNESSES_SHORT_BY)

inline endDoubt() {
  doubting = doubting & ~BIT(s);
  acting[term[s]] = acting[term[s]] | BIT(s);
  unsealed[term[s]] = unsealed[term[s]] | BIT(s);
  check()
}

proctype Seat(byte s) {
  byte i;
  do
  :: d_step { MAY_PLEDGE(TRUE) -> pledge(TRUE) }
  :: d_step { MAY_PLEDGE(FORGED) -> pledge(FORGED) }
  /* To sign for term 1 at once is the worst case, and not to have signed is that of a late seat. */
  :: d_step { MAY_SEAL(1) -> seal(1); from0To1 = from0To1 | BIT(s); prove() }
  :: d_step { MAY_SEAL(2) -> seal(2) }
  :: d_step { aim[s] == 2 && term[s] == 0 && !HAS(from0To2, s) &&
      (!AWAITS_RIVALS_SEATS || !HAS(sealedFor1, s) || IS_WIDE(left1, 1)) -> from0To2 = from0To2 | BIT(s); prove() }
  :: d_step { aim[s] == 2 && term[s] == 1 && !HAS(from1To2, s) -> from1To2 = from1To2 | BIT(s); prove() }
  :: d_step { HAS(FORGETS & from0To1 & ~forgot, s) -> forget() }
  :: d_step { MAY_END_DOUBT -> endDoubt() }
  BEGINS(1, 0) BEGINS(1, 1) BEGINS(1, 2) BEGINS(1, 3) BEGINS(1, 4)
  BEGINS(2, 0) BEGINS(2, 1) BEGINS(2, 2) BEGINS(2, 3) BEGINS(2, 4)
  od
}

init {
  short s;
  atomic {
    for (s : 1 .. 255) { size[s] = size[s / 2] + s % 2 }
    roster[0] = R0; liars[0] = L0; seats[0] = size[R0] + L0 + DOWN0;
    roster[1] = R1; liars[1] = L1; seats[1] = size[R1] + L1;
    roster[2] = R2; liars[2] = L2; seats[2] = size[R2] + L2;
    acting[0] = R0;
    unsealed[0] = R0;
    for (s : 0 .. SEATS - 1) { run Seat(s) }
    s = 0
  }
  do
  :: d_step { WIPES && !lost -> lost = true }
  :: d_step { SILENCE && !silent -> silent = true }
  :: timeout ->
    /* The liars are silent, and honest seats have done all that they can. */
    no_deadlock = (ROSTER(2) -> acting[2] : acting[1]) != 0;
    assert(no_deadlock);
    break
  od
}
#endif
