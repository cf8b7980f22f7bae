/*
 * The part of rosters.pml for one closing over a log of several pages, which may be lost, late or
 * expired.
 *
 * Pages 1, 2 and 3 are the author's. A thief's 4 and 5 follow page 1. Sets of pages are bit masks.
 * There are five honest seats and one liar, which is also the author, so W is 4. A timer can let
 * any seat propose, and any seat be late, so every such choice is tried.
 */

#define SEATS 5
#define F 1
#define W 4
#ifndef THIEF
#define THIEF false
#endif
#ifndef SURVIVORS
#define SURVIVORS SEATS /* with fewer, the roster is forced, and the others are new keys */
#endif
#ifndef EXPIRED
#define EXPIRED false /* page 1 is final, and on no disk */
#endif

/* The rules. Each can be broken. */
#ifndef ENDORSES_LISTED
#define ENDORSES_LISTED true
#endif
#ifndef LISTS_OWN_PAGE
#define LISTS_OWN_PAGE true
#endif
#ifndef LISTS_ON_ONE_WORD
#define LISTS_ON_ONE_WORD true
#endif
#ifndef POLLS_FINAL_HEADS
#define POLLS_FINAL_HEADS true
#endif
#ifndef ENDS_WITH_ROW
#define ENDS_WITH_ROW true
#endif
#ifndef FOLLOWS
#define FOLLOWS (F + 1) /* a seat endorses a page of its line that so many others have endorsed */
#endif

#define FORCED (SURVIVORS < SEATS)
#define BIT(page) (1 << (page))
#define NUMBER(page) ((page) > 3 -> (page) - 2 : (page))
#define LINE(page) ((page) > 3 -> 3 | (BIT((page) + 1) - 16) : BIT((page) + 1) - 1)
#define ON(line, page) (((line) >> (page)) & 1)
#define ARE_RIVALS(a, b) (!ON(LINE(a), b) && !ON(LINE(b), a))
#define LAST_PAGE (THIEF -> 5 : 3)

byte pledged[SEATS], mark[SEATS];
byte held;  /* a survivor has the author's pages up to this one. The rest are lost */
byte shown; /* and these can be got before the closing. The rest are late */
byte head, listed, acknowledged, vouched;

hidden byte s, page, other, count, lacked, limit, accepts, covers, followed;
hidden byte no_rival_confirmed, no_stranded_page, no_late_page;

/* The last page of that line which a seat of the next term endorses. */
inline findLimit(last) {
  lacked = 4;
  for (page : 1 .. 5) {
    lacked = (ON(listed, page) && !ON(LINE(last), page) && NUMBER(page) < lacked -> NUMBER(page) : lacked)
  }
  limit = head;
  for (page : 1 .. 5) {
    limit = (ON(listed, page) && NUMBER(page) < lacked && (ENDORSES_LISTED || lacked == 4) -> page : limit)
  }
  limit = (lacked == 4 && !ENDS_WITH_ROW && !FORCED -> (last) : limit)
}

inline countConsents() {
  count = 1;
  for (s : 0 .. SEATS - 1) {
    accepts = ON(LINE(mark[s]), head);
    covers = NUMBER(head) >= NUMBER(pledged[s]);
    for (page : 1 .. 5) {
      covers = covers || (ON(listed & LINE(mark[s]), page) && NUMBER(page) >= NUMBER(pledged[s]));
      for (other : 1 .. 5) {
        accepts = accepts && !(LISTS_OWN_PAGE && ON(listed, page) && NUMBER(other) == NUMBER(page)
          && ON(LINE(mark[s]), other) && !ON(listed, other))
      }
    }
    count = count + (accepts && covers)
  }
}

init {
  byte seat, choice;
  select(held : (EXPIRED -> 1 : 0) .. 3);
  select(shown : 0 .. held);
  for (seat : 0 .. SURVIVORS - 1) {
    select(choice : (seat == 0 -> EXPIRED : pledged[seat - 1]) .. LAST_PAGE);
    pledged[seat] = choice
  }
  /* Sealed seats may follow the pages that are shown. */
  for (seat : 0 .. SEATS - 1) {
    if
    :: mark[seat] = pledged[seat]
    :: pledged[seat] < shown && (pledged[seat] > 0 || !EXPIRED || POLLS_FINAL_HEADS) -> mark[seat] = shown
    fi
  }
  choice = 0;
  d_step {
    for (page : 1 .. 5) {
      count = 0;
      for (s : 0 .. SEATS - 1) { count = count + ON(LINE(pledged[s]), page) }
      acknowledged = acknowledged | (count + 1 >= W || (FORCED && count > 0) -> BIT(page) : 0);
      vouched = vouched | (count + THIEF > F || (FORCED && LISTS_ON_ONE_WORD && count > 0) -> BIT(page) : 0)
    }
    choice = 0
  }
  select(seat : 0 .. SEATS - 1);
  if
  :: head = mark[seat]; listed = vouched & ~LINE(head) & (head > 3 -> 32 : 62)
  :: THIEF -> /* The liar proposes. */
    select(head : 0 .. 1);
    select(choice : 0 .. 15);
    listed = (choice << 2) & vouched
  fi;
  d_step {
    countConsents();
    if
    :: count >= (FORCED -> SEATS + 1 - F : W) ->
      if
      :: THIEF ->
        /* What some honest seat may endorse, whatever its line, and others then after it. */
        followed = 0;
        for (s : 1 .. 5) {
          findLimit(s);
          followed = followed | (ON(LINE(s), head) -> LINE(limit) | (FOLLOWS <= F -> LINE(s) : 0) : 0)
        }
        for (page : 1 .. 5) {
          for (other : 1 .. 5) {
            no_rival_confirmed = !(ON(followed, page) && ON(acknowledged, other) && ARE_RIVALS(page, other));
            assert(no_rival_confirmed)
          }
        }
      :: else ->
        /* Every page that is left has come by now, but a line cannot step over an expired one. */
        s = (EXPIRED && head == 0 && !POLLS_FINAL_HEADS -> 0 : (held > head -> held : head));
        findLimit(s);
        no_stranded_page = !(acknowledged & LINE(held) & ~LINE(limit));
        assert(no_stranded_page);
        no_late_page = limit == head || ON(listed, limit);
        assert(no_late_page)
      fi
    :: else
    fi
  }
}
