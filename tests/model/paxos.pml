/*
 * Election, replication and restart of three to six masters. check.sh runs it.
 *
 * Property: all chosen logs are prefixes of one log.
 *
 * Abstractions:
 * - A request takes effect at any time after it was sent, any number of times, or never. Its reply
 *   is recorded at once; acting on it later is equivalent to delaying the next requests.
 * - Proposers are separate from the masters. A leader fills all free slots at once, and replicates
 *   any prefix of its log. The value of a slot is the ballot that created it.
 * - A restart may roll the disk back, undetectably, to any prefix of any earlier leader's log, and
 *   forgets every later promise. A master restarts only while all others are recovered.
 * - Steps that can only disable other steps are left out: further restarts that keep the disk,
 *   Prepares whose reply is not counted, and elections that fail.
 * - Masters are interchangeable, so they are sorted after each step.
 * Membership changes, snapshots and read checks are not modelled.
 *
 * -DNO_EXTRA_VOTE, -DSINGLE_PREPARE and -DNO_RECOVERY each remove one part of the restart rule.
 * -DMERGE_SECOND_PREPARES delivers all second Prepares of a ballot in one step, to save states.
 */

#ifndef MASTERS
#define MASTERS 5
#endif
#ifndef BALLOTS
#define BALLOTS 3
#endif
#ifndef SLOTS
#define SLOTS 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif

/* A log has two bits per slot, the first slot lowest. Zero is an empty slot. */
#define PREFIX(log, length) ((log) & ((1 << (2 * (length))) - 1))
#define SLOT(log, index) (((log) >> (2 * ((index) - 1))) & 3)
#define LENGTH(log) (((log) > 0) + ((log) > 3) + ((log) > 15) + ((log) > 63))
#define IS_PREFIX(first, second) (PREFIX(second, LENGTH(first)) == (first))
#define RECENCY(log) ((log) == 0 -> 0 : SLOT(log, LENGTH(log)) * 8 + LENGTH(log))

/* Phases of a ballot. */
#define UNUSED 0
#define FIRST_PREPARE 1
#define SECOND_PREPARE 2
#define LEADING 3

/* What a candidate knows of a master. A leader stores the acknowledged length instead. */
#define NO_VOTE 0
#define FIRST_VOTE 1
#define UNRECOVERED_VOTE 2
#define RECOVERED_VOTE 3

/* Each master is one integer, so that sorting is simple. A field is an offset and a mask. */
#define GET(master, offset, mask) ((masters[master] >> (offset)) & (mask))
#define SET(master, offset, mask, value) \
  masters[master] = (masters[master] & ~((mask) << (offset))) | ((value) << (offset))
#define GET_LOG(master) GET(master, 0, 255)
#define SET_LOG(master, value) SET(master, 0, 255, value)
#define GET_PROMISE(master) GET(master, 8, 3)
#define SET_PROMISE(master, value) SET(master, 8, 3, value)
#define GET_REPLY(master, ballot) GET(master, 7 + 3 * (ballot), 7)
#define SET_REPLY(master, ballot, value) SET(master, 7 + 3 * (ballot), 7, value)
#define IS_UNRECOVERED(master) GET(master, 19, 1)
#define SET_UNRECOVERED(master, value) SET(master, 19, 1, value)

#if MASTERS == 3
#define COUNT_REST(predicate) 0
#elif MASTERS == 4
#define COUNT_REST(predicate) predicate(3)
#elif MASTERS == 5
#define COUNT_REST(predicate) predicate(3) + predicate(4)
#else
#define COUNT_REST(predicate) predicate(3) + predicate(4) + predicate(5)
#endif
#define COUNT(predicate) (predicate(0) + predicate(1) + predicate(2) + COUNT_REST(predicate))
#define HAS_FIRST_VOTE(master) (GET_REPLY(master, ballot) == FIRST_VOTE)
#define HAS_RECOVERED_FIRST_VOTE(master) (HAS_FIRST_VOTE(master) && !IS_UNRECOVERED(master))
#define HAS_VOTE(master) (GET_REPLY(master, ballot) >= UNRECOVERED_VOTE)
#define HAS_RECOVERED_VOTE(master) (GET_REPLY(master, ballot) == RECOVERED_VOTE)
#define HAS_ACKNOWLEDGED(master) (GET_REPLY(master, ballot) >= length)

/* An election would fail if such a master restarted or promised a greater ballot. */
#define AWAITS_SECOND_PREPARE(number) \
  (phases[number] != LEADING && GET_REPLY(master, number) == FIRST_VOTE)
#define CAN_PROMISE \
  (GET_PROMISE(master) <= ballot && !(ballot > 1 && AWAITS_SECOND_PREPARE(1)) && \
   !(ballot > 2 && AWAITS_SECOND_PREPARE(2)))

#define MAJORITY (MASTERS / 2 + 1)
#ifdef NO_EXTRA_VOTE
#define RESTART_QUORUM (MASTERS - MAJORITY + 1)
#else
#define RESTART_QUORUM (MASTERS - MAJORITY + 2)
#endif
#define IS_QUORUM(any, recovered) (COUNT(recovered) >= MAJORITY || COUNT(any) >= RESTART_QUORUM)

int masters[MASTERS];
byte phases[4];
/* The most recent log among the votes, and later the log of the leader. */
byte proposer_logs[4];
byte chosen_log;
byte restart_count;
/* Of the unrecovered master: the ballots that predate its boot, and the one that can recover it. */
byte stale_ballots;
byte recovery_ballot;

/* The arguments of one step, which are zero between steps. */
byte master, ballot, length, scratch_log;
hidden int sort_index, sort_value, loop_index;

inline finish_step() {
  for (loop_index : 1 .. MASTERS - 1) {
    sort_value = masters[loop_index];
    sort_index = loop_index;
    do
    :: sort_index > 0 && masters[sort_index - 1] > sort_value ->
         masters[sort_index] = masters[sort_index - 1];
         sort_index--
    :: else -> break
    od;
    masters[sort_index] = sort_value
  }
  /* A promise only grows until the next restart, so lower ballots can no longer recover. */
  for (loop_index : 0 .. MASTERS - 1) {
    if
    :: IS_UNRECOVERED(loop_index) ->
         stale_ballots = stale_ballots | ((1 << GET_PROMISE(loop_index)) - 1);
         recovery_ballot = (recovery_ballot < GET_PROMISE(loop_index) -> 0 : recovery_ballot)
    :: else
    fi
  }
  master = 0; ballot = 0; length = 0; scratch_log = 0
}

inline become_leader() {
  phases[ballot] = LEADING;
  for (loop_index : 0 .. MASTERS - 1) { SET_REPLY(loop_index, ballot, 0) }
  for (loop_index : LENGTH(proposer_logs[ballot]) .. SLOTS - 1) {
    proposer_logs[ballot] = proposer_logs[ballot] | (ballot << (2 * loop_index))
  }
}

inline record_vote() {
  SET_REPLY(master, ballot, (IS_UNRECOVERED(master) -> UNRECOVERED_VOTE : RECOVERED_VOTE));
  if
  :: RECENCY(GET_LOG(master)) > RECENCY(proposer_logs[ballot]) ->
       proposer_logs[ballot] = GET_LOG(master)
  :: else
  fi;
  if
  :: COUNT(HAS_FIRST_VOTE) == 0 && IS_QUORUM(HAS_VOTE, HAS_RECOVERED_VOTE) -> become_leader()
  :: else
  fi
}

inline handle_first_prepare() {
  SET_PROMISE(master, ballot);
  if
  :: IS_UNRECOVERED(master) && !(stale_ballots & (1 << ballot)) -> recovery_ballot = ballot
  :: else
  fi;
  if
  :: phases[ballot] <= FIRST_PREPARE && GET_REPLY(master, ballot) == NO_VOTE ->
       phases[ballot] = FIRST_PREPARE;
#ifdef SINGLE_PREPARE
       record_vote()
#else
       SET_REPLY(master, ballot, FIRST_VOTE)
#endif
  :: else
  fi
}

inline handle_second_prepare() {
  phases[ballot] = SECOND_PREPARE;
#ifdef MERGE_SECOND_PREPARES
  /* A master's reply cannot change before it is sent, so delaying it only disables steps. */
  for (master : 0 .. MASTERS - 1) {
    if
    :: phases[ballot] == SECOND_PREPARE && HAS_FIRST_VOTE(master) -> record_vote()
    :: else
    fi
  }
#else
  record_vote()
#endif
}

/* Delivers the first `length` entries of the leader's log. */
inline handle_accept() {
  scratch_log = PREFIX(proposer_logs[ballot], length);
  SET_PROMISE(master, ballot);
  if
  :: !IS_PREFIX(scratch_log, GET_LOG(master)) -> SET_LOG(master, scratch_log)
  :: else
  fi;
  if
  :: SLOT(scratch_log, length) == ballot ->
       if
#ifdef NO_RECOVERY
       :: IS_UNRECOVERED(master) ->
#else
       :: IS_UNRECOVERED(master) && recovery_ballot == ballot ->
#endif
            SET_UNRECOVERED(master, 0); stale_ballots = 0; recovery_ballot = 0
       :: else
       fi;
       if
       :: !IS_UNRECOVERED(master) && !HAS_ACKNOWLEDGED(master) &&
          !IS_PREFIX(scratch_log, chosen_log) -> SET_REPLY(master, ballot, length)
       :: else
       fi;
       if
       :: COUNT(HAS_ACKNOWLEDGED) >= MAJORITY && !IS_PREFIX(scratch_log, chosen_log) ->
            assert(IS_PREFIX(chosen_log, scratch_log));
            chosen_log = scratch_log;
            for (loop_index : 0 .. MASTERS - 1) {
              if
              :: GET_REPLY(loop_index, ballot) <= length -> SET_REPLY(loop_index, ballot, 0)
              :: else
              fi
            }
       :: else
       fi
  :: else
  fi
}

inline restart_master() {
  restart_count++;
  SET_PROMISE(master, (scratch_log == 0 -> 0 : SLOT(scratch_log, LENGTH(scratch_log))));
  SET_LOG(master, scratch_log);
  SET_UNRECOVERED(master, 1);
  stale_ballots = (phases[1] != UNUSED) * 2 + (phases[2] != UNUSED) * 4 + (phases[3] != UNUSED) * 8;
  recovery_ballot = 0
}

inline step_master() {
  if
  :: CAN_PROMISE && (IS_UNRECOVERED(master) ||
                     (phases[ballot] <= FIRST_PREPARE && COUNT(HAS_FIRST_VOTE) < RESTART_QUORUM)) ->
       d_step { handle_first_prepare(); skip }
  :: phases[ballot] != LEADING && HAS_FIRST_VOTE(master) &&
     (phases[ballot] == SECOND_PREPARE || IS_QUORUM(HAS_FIRST_VOTE, HAS_RECOVERED_FIRST_VOTE)) ->
       d_step { handle_second_prepare(); skip }
  :: CAN_PROMISE && phases[ballot] == LEADING ->
       select (length : 1 .. SLOTS);
       skip; /* A loop can exit neither into nor out of a d_step. */
       d_step { handle_accept(); skip }
  :: else
  fi
}

inline step_restart() {
  select (ballot : 0 .. GET_PROMISE(master));
  select (length : 0 .. SLOTS);
  scratch_log = (phases[ballot] == LEADING -> PREFIX(proposer_logs[ballot], length) : 0);
  d_step { restart_master() }
}

active proctype run_group() {
  do
  :: atomic {
       select (master : 0 .. MASTERS - 1);
       if
       :: master > 0 && masters[master] == masters[master - 1] /* Equivalent to its neighbor. */
       :: else ->
            if
            :: select (ballot : 1 .. BALLOTS); step_master()
            :: restart_count < RESTARTS && COUNT(IS_UNRECOVERED) == IS_UNRECOVERED(master) &&
               !(AWAITS_SECOND_PREPARE(1) || AWAITS_SECOND_PREPARE(2) ||
                 AWAITS_SECOND_PREPARE(3)) ->
                 step_restart()
            fi
       fi;
       skip;
       d_step { finish_step() }
     }
  od
}
