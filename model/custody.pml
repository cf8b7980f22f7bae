/*
 * Draft, seal and recovery of one honest author's log, as repmesh.core.custody does them.
 * scripts/model runs it; docs/model.md says what it shows and what it leaves out.
 *
 * The network is the set of all that the author ever signed: any of it may reach any holder at any
 * time, often or never. A holder answers after its sync, so its step is atomic, and its crash is a
 * message that never came. Liars need no state: they give every receipt at once, store nothing,
 * and answer for a tail with anything genuine, or with nothing.
 *
 * A cut is messages that do not come, so every island is among the runs. With WITNESSES, only so
 * many holders are witnesses, each for a cell as large as the author's, as in a mesh of over 16.
 *
 * Holders never talk to each other, so whatever reaches one between its answer and the author's
 * decision could as well come just after. Hence a round of answers is one step here.
 */

#ifndef SEATS
#define SEATS 6
#endif
#ifndef POSITIONS
#define POSITIONS 2
#endif
#ifndef DRAFTS
#define DRAFTS 3
#endif
#ifndef INCARNATIONS
#define INCARNATIONS 3
#endif

#define LIARS_AT_MOST ((SEATS - 1) / 5)
#define MAJORITY (SEATS / 2 + 1)
#define COPIES 3

#ifndef LIARS
#define LIARS LIARS_AT_MOST
#endif
/* How many times an honest holder other than the author may lose its disk. */
#ifndef HOLDER_WIPES
#define HOLDER_WIPES 0
#endif
#ifndef AUTHOR_WIPES
#define AUTHOR_WIPES true
#endif
/* The honest ones, or 0 if every seat is one. Liars are always witnesses. */
#ifndef WITNESSES
#define WITNESSES 0
#endif
/* Whether an operator vouches for the author's disk, and whether also for one that was lost. */
#ifndef ATTESTS
#define ATTESTS false
#endif
#ifndef ATTESTS_FALSELY
#define ATTESTS_FALSELY false
#endif
/* Leaves out the two faults that hide a loss at once: an old disk, and a log that nobody heard of. */
#ifndef LOSSES_SHOW
#define LOSSES_SHOW false
#endif
/* Whether a node that waits hears news of its own log, which its next life finds on the disk. */
#ifndef OWN_NEWS
#define OWN_NEWS false
#endif

/* Whether the record beside the key can be lost, and whether it can be put back to an old value. */
#ifndef RECORD_IS_LOST
#define RECORD_IS_LOST false
#endif
#ifndef RECORD_IS_OLD
#define RECORD_IS_OLD false
#endif

/* The rules. scripts/model breaks each in turn, and expects a counterexample. */
/* LastSeal. Without it the other rules stand alone, as on a machine that is put back whole. */
#ifndef RECORDS
#define RECORDS 0
#endif
#ifndef AWAITS_RECORD
#define AWAITS_RECORD true
#endif
#ifndef ANSWERS
#define ANSWERS (SEATS - MAJORITY + LIARS_AT_MOST + 1)
#endif
#ifndef TO_SEAL
#define TO_SEAL MAJORITY
#endif
#ifndef TO_ACKNOWLEDGE
#define TO_ACKNOWLEDGE (MAJORITY > COPIES -> MAJORITY : COPIES)
#endif
#ifndef CLAIMS
#define CLAIMS true
#endif
#ifndef OWN_RECEIPT
#define OWN_RECEIPT true
#endif
#ifndef ON_TOP_OF_SEALED
#define ON_TOP_OF_SEALED true
#endif
#ifndef REDRAFTS
#define REDRAFTS true
#endif
/* When a recovery waits for its witnesses. It once did so only if DISK_LOOKS_BEHIND. */
#ifndef AWAITS_WITNESSES
#define AWAITS_WITNESSES true
#endif
/* Up to 32 seats. */
#ifndef SEALS_BY_MOST_SEATS
#define SEALS_BY_MOST_SEATS false
#endif
#ifndef SENDS_COPIES
#define SENDS_COPIES true
#endif
#ifndef AWAITS_PAGE_BEFORE
#define AWAITS_PAGE_BEFORE true
#endif

/* ReceiptNotes, and the second count of Recovery.shortfall. 2 leaves out "while a seat is silent". */
#ifndef NOTES
#define NOTES 0
#endif
/* Recovery.mayBeSealed: a found draft may be replaced if so many other seats lack it. */
#ifndef REPLACES
#define REPLACES false
#endif
#ifndef TO_REPLACE
#define TO_REPLACE ANSWERS
#endif

/* Holder 0 is the author's own disk. */
#define HOLDERS (SEATS - LIARS)
#define BIT(n) (1 << (n))

/* Drafts are numbered from 1 as they are signed. A page is named for its first draft. */
typedef Draft { byte position; byte page; byte incarnation }
Draft drafts[DRAFTS + 1];
byte signed_drafts;
byte signed_claims;           /* a set of incarnations */
byte sealed[POSITIONS + 1];   /* the page at each position */
byte acknowledged;            /* the highest position that may have been */
byte holder_wipes;
byte copied;                  /* the set of drafts that were sent as copies */
byte own_news;                /* the highest position that gossip has put on the author's disk */
#define MISSING 255
byte record;                  /* the position of the seal that is kept beside the key */
bool disk_is_lost;            /* since the last seal; only an operator knows */

typedef Holder {
  byte claim; byte draft; byte vault; /* a set of positions */
  byte noted_claim; byte noted_draft  /* beside its key */
}
Holder holders[HOLDERS];

/* The author's memory. */
byte incarnation;             /* 0 while it is down */
byte last;                    /* the position of its last page */
byte drafting;
bool may_withdraw;            /* a draft of this life's making, or one that cannot have been sealed */

/* Scratch, all 0 between steps. */
hidden byte i, j, swap;
byte h, x, count, answering, found, best;
bool is_attested;

#define HAS(holder, p) ((holders[holder].vault & BIT(p)) != 0)
#define OUTRANKS(a, b) ((b) == 0 || drafts[a].incarnation > drafts[b].incarnation || \
  (drafts[a].incarnation == drafts[b].incarnation && (a) >= (b)))
#define IS_ABOVE(a, b) (drafts[a].position > drafts[b].position || \
  (drafts[a].position == drafts[b].position && !OUTRANKS(b, a)))
/* Recovery.mayHaveLostAPage, once `best` is the highest draft that was shown. */
#define MAY_HAVE_LOST(n) (holders[n].noted_claim > x || \
  (drafts[holders[n].noted_draft].position > found && holders[n].noted_draft != holders[n].draft && \
   IS_ABOVE(holders[n].noted_draft, best)))
#define LACKS_A_DRAFT(n) (drafts[holders[n].draft].position <= found && \
  drafts[holders[n].noted_draft].position <= found && holders[n].noted_claim <= incarnation)
#define KEY(n) (holders[n].noted_claim << 26 | holders[n].noted_draft << 22 | holders[n].claim << 16 | holders[n].draft << 8 | holders[n].vault)
#define SWAP(field) swap = holders[j].field; holders[j].field = holders[j + 1].field; \
  holders[j + 1].field = swap
#define ANY(variable, low, high) select (variable : low .. high); skip
#define WHEN(condition, action) if :: (condition) -> action :: else fi
#define COUNT(from, condition) count = LIARS; \
  for (i : from .. HOLDERS - 1) { count = count + (condition) }; skip
#define ANSWERS_NOW(holder) ((answering & BIT(holder)) != 0)
#define IS_REACHED(holder) (holder != 0 || incarnation != 0 || !LOSSES_SHOW)
#define IS_WITNESS(holder) (holder >= 1 && holder <= WITNESSES)
/* Cells.areMostWitnesses, of so many witnesses and the author. */
#define ARE_MOST_WITNESSES(n) (2 * ((n) + 1) > WITNESSES + LIARS + 1)
#define DISK_LOOKS_BEHIND (found > 0 && holders[0].vault < BIT(found) && \
  drafts[holders[0].draft].position < found && own_news < found)

inline wipe(holder) {
  holders[holder].claim = 0; holders[holder].draft = 0; holders[holder].vault = 0
}

/* Author.propose. Page 0 means a new one. */
inline propose(old_page) {
  signed_drafts++; drafting = signed_drafts;
  drafts[drafting].position = last + 1;
  drafts[drafting].incarnation = incarnation;
  drafts[drafting].page = (old_page == 0 -> drafting : old_page);
  may_withdraw = (old_page == 0)
}

/* Witness.hold and holdCopy, of draft x at holder h. */
inline hold() {
  WHEN(OUTRANKS(x, holders[h].draft) && holders[h].claim <= drafts[x].incarnation &&
       holders[h].vault < BIT(drafts[x].position) &&
       (drafts[x].position == 1 || HAS(h, drafts[x].position - 1) || !ON_TOP_OF_SEALED ||
        (h != 0 && (copied & BIT(x)) != 0)),
       holders[h].draft = x);
  WHEN(NOTES && h != 0 && holders[h].draft == x && IS_ABOVE(x, holders[h].noted_draft),
       holders[h].noted_draft = x)
}

/* Witness.seal and keep, of position x at holder h. A sealed draft is never shown again. */
inline keep() {
  holders[h].vault = holders[h].vault | BIT(x);
  WHEN(drafts[holders[h].draft].position == x, holders[h].draft = 0)
}

/* Author.sealIfHeld. Its own vault gets the page later, like any other. */
inline seal() {
  COUNT(0, holders[i].draft == drafting);
#if WITNESSES
  /* Any holder may stand in for any cell, so x is whether there is a majority of cells. */
  h = count; x = ARE_MOST_WITNESSES(h - 1) && holders[0].draft == drafting;
  COUNT(1, IS_WITNESS(i) && holders[i].draft == drafting);
  WHEN(SEALS_BY_MOST_SEATS, count = 0; copied = copied | BIT(drafting));
  WHEN(x && !ARE_MOST_WITNESSES(count) && SENDS_COPIES, copied = copied | BIT(drafting));
  x = x && (ARE_MOST_WITNESSES(count) || h >= MAJORITY || !SENDS_COPIES);
#else
  x = count >= TO_SEAL;
#endif
  if
  :: x && (holders[0].draft == drafting || !OWN_RECEIPT) ->
     disk_is_lost = false;
     last = drafts[drafting].position;
     /* An honest author never seals two pages at one position. */
     assert(sealed[last] == 0 || sealed[last] == drafts[drafting].page);
     sealed[last] = drafts[drafting].page;
     record = (RECORDS -> last : 0);
     drafting = 0; may_withdraw = false
  :: else
  fi
}

inline take_draft(shown) {
  WHEN(shown != 0 && drafts[shown].position == found + 1 && OUTRANKS(shown, best), best = shown)
}

/* Recovery.tell, of claim x. Liars and gossip have shown `found`. */
inline take_answers() {
  signed_claims = signed_claims | BIT(x);
  WHEN(sealed[found] == 0, found = 0);
  WHEN(LOSSES_SHOW && sealed[1] != 0 && found == 0, found = 1);
  WHEN(own_news > found, found = own_news);
  for (j : 0 .. HOLDERS - 1) {
    WHEN(ANSWERS_NOW(j) && CLAIMS, holders[j].claim = x);
    WHEN(ANSWERS_NOW(j) && NOTES && j != 0 && holders[j].noted_claim < x,
         holders[j].noted_claim = x);
    for (i : 1 .. POSITIONS) { WHEN(ANSWERS_NOW(j) && HAS(j, i) && i > found, found = i) }
  }
}

/* RecoveryQuorum.ofWitnesses and Recovery.missesASealedPage: h is whether the node must wait. */
inline look_for_reasons_to_wait() {
#if WITNESSES
  COUNT(1, IS_WITNESS(i) && !ANSWERS_NOW(i));
  h = ARE_MOST_WITNESSES(count) && AWAITS_WITNESSES;
  COUNT(0, ANSWERS_NOW(i) && drafts[holders[i].draft].position > found + 1);
  h = h || (count > LIARS && AWAITS_PAGE_BEFORE)
#else
  skip
#endif
}

/*
 * Recovery.compareWithTheRecord, missesASealedPage and lacksItsRecord. The recorded seal may never
 * have left the author, so the draft of its page is enough. An operator who vouches truly for a
 * disk makes its record again, which is as if that had not been lost.
 */
inline compare_with_the_record() {
#if RECORDS
  WHEN(record < found, record = MISSING);
  if
  :: record == MISSING -> h = h || AWAITS_RECORD
  :: else ->
     COUNT(0, ANSWERS_NOW(i) && drafts[holders[i].draft].page == sealed[record]);
     WHEN(record > found && count > LIARS, found = record);
     h = h || record > found
  fi
#else
  skip
#endif
}

/* Liars have shown the draft `best`. */
inline take_drafts() {
  WHEN(drafts[best].position != found + 1, best = 0);
  for (j : 0 .. HOLDERS - 1) { WHEN(ANSWERS_NOW(j), take_draft(holders[j].draft)) }
  skip
}

/* Recovery.shortfall: the count that allows for no liars, without those that have lost a draft. */
inline count_those_that_lost_nothing() {
#if NOTES
  COUNT(1, ANSWERS_NOW(i) && !MAY_HAVE_LOST(i));
  h = h || (count < SEATS - MAJORITY + 1 && !is_attested &&
            (NOTES == 2 || answering != BIT(HOLDERS) - 1))
#else
  skip
#endif
}

/* Author.settle, in incarnation x. */
inline settle() {
  incarnation = x;
  x = (found >= last && REDRAFTS -> drafts[best].page : 0);
  last = (found > last -> found : last);
  /* The log goes on from every acknowledged page. */
  assert(acknowledged <= last || (acknowledged == last + 1 && x == sealed[acknowledged]));
  WHEN(x != 0 && signed_drafts < DRAFTS, propose(x));
  COUNT(1, ANSWERS_NOW(i) && LACKS_A_DRAFT(i));
  may_withdraw = REPLACES && drafting != 0 && (count >= TO_REPLACE || (is_attested && RECORDS))
}

/*
 * Recovery. The clock may be anything, so the claim is any unused incarnation; a holder with a
 * higher one does not count as an answer. More answers than are needed tell no more than gossip,
 * but for the two rules that count only some of them.
 */
inline recover() {
  ANY(x, 1, INCARNATIONS);
  ANY(answering, 0, (BIT(HOLDERS - 1) - 1));
  d_step {
    answering = answering << 1 | 1;
    for (j : 0 .. HOLDERS - 1) { h = h + (ANSWERS_NOW(j) && holders[j].claim > x) }
    COUNT(1, ANSWERS_NOW(i))
  }
  if
  :: (x > incarnation && (signed_claims & BIT(x)) == 0 && h == 0 &&
      (count == (ANSWERS > LIARS -> ANSWERS : LIARS) || (count > ANSWERS && (NOTES || REPLACES)) ||
       (count == LIARS && ATTESTS && (!disk_is_lost || ATTESTS_FALSELY)))) ->
     ANY(found, 0, POSITIONS);
     ANY(best, 0, signed_drafts);
     d_step {
       drafting = 0; may_withdraw = false; is_attested = count < ANSWERS;
       take_answers(); look_for_reasons_to_wait(); compare_with_the_record();
       take_drafts(); count_those_that_lost_nothing();
       if
       :: h -> incarnation = 0; last = 0
       :: else -> settle()
       fi
     }
  :: else
  fi
}

/* Acknowledgements: as early as the receipts allow, which is the hardest case. */
inline acknowledge() {
  COUNT(0, HAS(i, last));
  WHEN(count >= TO_ACKNOWLEDGE && last > acknowledged, acknowledged = last)
}

/* Every page up to an acknowledged one is whole on an honest disk, as a page or as its draft. */
inline check_nothing_is_lost() {
  for (j : 1 .. acknowledged) {
    COUNT(0, HAS(i, j) || drafts[holders[i].draft].page == sealed[j]);
    assert(count > LIARS)
  }
}

/* The other witnesses are alike, and so are the rest, so one order stands for all. */
inline sort_holders() {
  for (i : 2 .. HOLDERS - 1) {
    for (j : 1 .. HOLDERS - 2) {
      WHEN(j != WITNESSES && KEY(j) > KEY(j + 1), SWAP(claim); SWAP(draft); SWAP(vault);
           SWAP(noted_claim); SWAP(noted_draft))
    }
  }
}

active proctype mesh() {
  do
  :: atomic {
       if
       :: incarnation != 0 -> incarnation = 0; last = 0; drafting = 0; may_withdraw = false
       /* An old disk is an empty one that late messages have reached. */
       :: incarnation == 0 && AUTHOR_WIPES -> wipe(0); own_news = 0; disk_is_lost = ATTESTS
       :: incarnation == 0 && OWN_NEWS && own_news < POSITIONS && sealed[own_news + 1] != 0 ->
          own_news++
       :: incarnation == 0 && RECORD_IS_LOST -> record = MISSING
       :: incarnation == 0 && RECORD_IS_OLD -> record = 0
       :: holder_wipes < HOLDER_WIPES -> ANY(h, 1, (HOLDERS - 1)); wipe(h); holder_wipes++
       /* After a start, or when shown a later life. */
       :: signed_claims != BIT(INCARNATIONS + 1) - 2 -> recover()
       :: incarnation != 0 && drafting == 0 && last < POSITIONS && signed_drafts < DRAFTS ->
          d_step { propose(0) }
       :: may_withdraw -> drafting = 0; may_withdraw = false
       :: drafting != 0 -> d_step { seal() }
       :: signed_drafts > 0 -> ANY(h, 0, (HOLDERS - 1)); ANY(x, 1, signed_drafts);
          WHEN(IS_REACHED(h), hold())
       :: sealed[1] != 0 -> ANY(h, 0, (HOLDERS - 1)); ANY(x, 1, POSITIONS);
          WHEN(sealed[x] != 0 && IS_REACHED(h), keep())
       fi;
       skip;
       d_step {
         acknowledge(); check_nothing_is_lost(); sort_holders();
         h = 0; x = 0; count = 0; answering = 0; found = 0; best = 0; is_attested = false
       }
     }
  od
}
