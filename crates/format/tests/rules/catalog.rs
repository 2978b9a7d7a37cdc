//! The lake log: verdicts, their order and times, names, and forgetting (R4, R5, R8).

use std::time::Duration;

use ledgerline_format::{
    Answer, Naming, Proposal, Refusal, Request, Ruling, TableId, Ticket, Time, Undecided,
};

use crate::log::*;

fn subject(client: u64) -> Undecided {
    Undecided { txn: txn(client, 0), since: 0 }
}

fn proposal(client: u64, ahead: &[u64]) -> Proposal {
    let ahead = ahead.iter().copied().map(subject).collect();
    Proposal::new(txn(client, 0), [].into(), &[Ticket { ahead, ..ticket() }], None)
}

fn ticket() -> Ticket {
    Ticket::default()
}

fn propose(lake: &mut Log, client: u64, ahead: &[u64]) -> Option<Ruling> {
    lake.submit(&Request::Propose(proposal(client, ahead)));
    ruling(lake, client)
}

fn ruling(lake: &Log, client: u64) -> Option<Ruling> {
    match lake.state.catalog.answer(subject(client))? {
        Answer::Decided(verdict) => Some(verdict.ruling),
        other => panic!("not a verdict: {other:?}"),
    }
}

fn commit_time(ruling: Option<Ruling>) -> Time {
    let Some(Ruling::Commit { time, .. }) = ruling else { panic!("not a commit: {ruling:?}") };
    time
}

fn pass_generation(lake: &mut Log) {
    lake.write(lake.state.time + Duration::from_secs(60), |_, _| Vec::new());
}

#[test]
fn the_first_verdict_wins() {
    let mut lake = Log::default();
    lake.submit(&Request::Abort(subject(1)));
    assert_eq!(propose(&mut lake, 1, &[]), Some(Ruling::Abort));
    let commit = propose(&mut lake, 2, &[]);
    lake.submit(&Request::Abort(subject(2)));
    assert_eq!(commit_time(ruling(&lake, 2)), commit_time(commit));
}

#[test]
fn a_proposal_waits_for_those_ahead_and_takes_a_later_time() {
    let mut lake = Log::default();
    assert_eq!(propose(&mut lake, 3, &[1, 2]), None);
    lake.submit(&Request::Abort(subject(1)));
    assert_eq!(ruling(&lake, 3), None);
    let earlier = commit_time(propose(&mut lake, 2, &[]));
    assert!(commit_time(ruling(&lake, 3)) > earlier);
}

#[test]
fn a_cycle_costs_its_youngest_member_only() {
    let mut lake = Log::default();
    propose(&mut lake, 4, &[3]);
    propose(&mut lake, 3, &[2]);
    propose(&mut lake, 2, &[1]);
    propose(&mut lake, 1, &[3]);
    assert_eq!(ruling(&lake, 3), Some(Ruling::Abort));
    assert!([1, 2, 4].iter().all(|n| matches!(ruling(&lake, *n), Some(Ruling::Commit { .. }))));
}

#[test]
fn a_verdict_is_later_than_all_that_is_ahead_in_any_table() {
    let fast = Ticket { since: 4, time: Time(NOW.0 + 500), ..ticket() };
    let crowded = Ticket { since: 2, untimed: 3, ..ticket() };
    let proposal = Proposal::new(txn(1, 0), [].into(), &[fast, crowded], None);
    assert_eq!(proposal.subject.since, 2);
    let mut lake = Log::default();
    lake.submit(&Request::Propose(proposal));
    assert_eq!(commit_time(ruling(&lake, 1)), Time(NOW.0 + 504));
}

#[test]
fn a_forgotten_transaction_gets_no_second_verdict() {
    let mut lake = Log::default();
    propose(&mut lake, 1, &[]);
    pass_generation(&mut lake);
    assert!(ruling(&lake, 1).is_some());
    pass_generation(&mut lake);
    assert_eq!(lake.submit(&Request::Abort(subject(1))), Some(Answer::Forgotten));
    assert_eq!(lake.submit(&Request::Propose(proposal(1, &[]))), Some(Answer::Forgotten));

    let fresh = Undecided { txn: txn(2, 0), since: lake.state.since_for(txn(2, 0)) };
    assert_eq!(lake.state.catalog.answer(fresh), None);
}

#[test]
fn a_late_coordinator_picks_a_since_that_the_verdict_decides() {
    let mut lake = Log::default();
    let Some(Answer::Decided(verdict)) = lake.submit(&Request::Abort(subject(1))) else { panic!() };
    propose(&mut lake, 2, &[]);
    assert!(verdict.decides(Undecided { txn: txn(1, 0), since: lake.state.since_for(txn(1, 0)) }));
}

#[test]
fn a_verdict_checks_the_names() {
    let (mut lake, mut client) = (Log::default(), 0);
    let mut refusal = |table, from: Option<&str>, to: Option<&str>| {
        client += 1;
        let (table, from, to) = (TableId(table), from.map(Into::into), to.map(Into::into));
        let naming = Some(Naming { from, to, ..Naming::new(table, None, None) });
        lake.submit(&Request::Propose(Proposal { naming, ..proposal(client, &[]) }));
        match ruling(&lake, client).unwrap() {
            Ruling::Refuse(refusal) => Some(refusal),
            _ => None,
        }
    };
    assert_eq!(refusal(1, None, Some("a")), None);
    assert_eq!(refusal(2, None, Some("a")), Some(Refusal::NameTaken("a".into())));
    assert_eq!(refusal(2, None, Some("../a")), Some(Refusal::Malformed));
    assert_eq!(refusal(1, Some("a"), Some("b")), None);
    assert_eq!(refusal(2, None, Some("a")), None);
    assert_eq!(refusal(1, Some("a"), None), Some(Refusal::NameGone("a".into())));
    assert_eq!(refusal(1, Some("b"), None), None);
    let catalog = &lake.state.catalog;
    assert_eq!(Vec::from_iter(catalog.names.clone()), [("a".to_owned(), TableId(2))]);
    assert!(catalog.dropped.contains_key(&TableId(1)));
}

/// Proposes with a ticket that names only the part just before, as the last of several.
fn propose_briefly(lake: &mut Log, client: u64, before: u64) -> Option<Answer> {
    lake.submit(&Request::Propose(proposal(client, &[before, client])))
}

#[test]
fn a_commit_verdict_vouches_for_all_that_is_ahead_of_its_part() {
    let mut lake = Log::default();
    for client in (2..500).rev() {
        assert_eq!(propose_briefly(&mut lake, client, client - 1), None);
    }
    // A checkpoint stores only the proposals.
    lake.state = rmp_serde::from_slice(&rmp_serde::to_vec_named(&lake.state).unwrap()).unwrap();
    propose(&mut lake, 1, &[]);
    assert!((1..500).map(|client| commit_time(ruling(&lake, client))).is_sorted_by(|a, b| a < b));
}

#[test]
fn no_other_ending_does() {
    let endings: [fn(&mut Log); 3] = [
        |lake| drop(lake.submit(&Request::Abort(subject(2)))),
        |lake| {
            let naming = Some(Naming::new(TableId(1), Some("gone"), None));
            lake.submit(&Request::Propose(Proposal { naming, ..proposal(2, &[]) }));
        },
        |lake| (0..2).for_each(|_| pass_generation(lake)),
    ];
    for end in endings {
        let mut lake = Log::default();
        propose(&mut lake, 9, &[]);
        let [first, second, third] = [1, 2, 3].map(subject);
        let [first, third] = [first, third].map(|it| Undecided { since: 1, ..it });
        let ask = |lake: &mut Log, ahead: &[Undecided]| {
            let ticket = Ticket { since: 1, ahead: ahead.to_vec(), ..ticket() };
            lake.submit(&Request::Propose(Proposal::new(third.txn, [].into(), &[ticket], None)))
        };
        assert_eq!(ask(&mut lake, &[second, third]), None);
        end(&mut lake);
        assert_eq!(ask(&mut lake, &[second, third]), Some(Answer::Unvouched));
        assert_eq!(ask(&mut lake, &[first, second]), None);
        lake.submit(&Request::Abort(first));
        commit_time(ruling(&lake, 3));
    }
}

#[test]
fn a_cycle_of_brief_proposals_costs_its_youngest_member() {
    let mut lake = Log::default();
    for (client, before) in [(1, 2), (3, 1), (2, 3)] {
        propose_briefly(&mut lake, client, before);
    }
    assert_eq!([1, 2, 3].map(|client| ruling(&lake, client)), [None, None, Some(Ruling::Abort)]);
    assert_eq!(propose_briefly(&mut lake, 2, 3), Some(Answer::Unvouched));
}
