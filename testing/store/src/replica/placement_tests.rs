use super::*;
use crate::map::Members;
use crate::replica::Fitness;

/// Node 1 leads, and node 9 is spare. `loads` are those of nodes 1 to 4, and of node 9.
fn step(
    voters: &[NodeId],
    learners: &[NodeId],
    silent: &[NodeId],
    loads: [usize; 5],
) -> Option<Step> {
    let members = Members { index: 1, voters: voters.to_vec(), learners: learners.to_vec() };
    let follower = |node| {
        let silence = Duration::from_secs(if silent.contains(&node) { 60 } else { 0 });
        Follower { node, silence, caught_up: true, ..Follower::default() }
    };
    let followers = members.all().filter(|node| *node != 1).map(follower).collect();
    let (leader, fitness) = (Some(1), Fitness::default());
    let report = Report {
        shard: 0,
        term: 1,
        leader,
        members,
        first_index: 1,
        last_index: 1,
        serving: true,
        fitness,
        followers,
    };
    let loads = [1, 2, 3, 4, 9].into_iter().zip(loads).collect();
    let dead_after = Duration::from_secs(30);
    Situation {
        own: 1,
        report: &report,
        loads: &loads,
        spare: Some(9),
        preferred: Some(1),
        dead_after,
        slow: &[],
    }
    .next_step()
}

#[test]
fn a_dead_voter_is_replaced_before_it_is_removed() {
    assert_eq!(step(&[1, 2, 3], &[], &[], [5; 5]), None);
    assert_eq!(step(&[1, 2, 3], &[], &[2], [5; 5]), Some(Step::Add(9)));
    assert_eq!(step(&[1, 2, 3], &[9], &[2], [5; 5]), Some(Step::Promote(9)));
    assert_eq!(step(&[1, 2, 3, 9], &[], &[2], [5; 5]), Some(Step::Remove(2)));
}

#[test]
fn a_dead_learner_is_given_up() {
    assert_eq!(step(&[1, 2, 3], &[9], &[9], [5; 5]), Some(Step::Remove(9)));
}

#[test]
fn replicas_move_only_when_that_evens_the_load() {
    assert_eq!(step(&[1, 2, 3], &[], &[], [5, 5, 5, 5, 4]), None);
    assert_eq!(step(&[1, 2, 3], &[], &[], [5, 6, 5, 5, 4]), Some(Step::Add(9)));
    assert_eq!(step(&[1, 2, 3, 9], &[], &[], [5, 6, 5, 5, 5]), Some(Step::Remove(2)));
    assert_eq!(step(&[1, 2, 3, 9], &[], &[], [6, 5, 5, 5, 5]), Some(Step::HandOver(2)));
}
