//! The short searches, and the removal of each rule.

use ledgerline_model::{Case, Rule};

#[test]
fn every_promise_holds_and_every_rare_branch_is_reached() {
    for case in Case::all().filter(|case| case.is_short) {
        let report = case.run(None);
        assert!(report.violation.is_none(), "{}: {report:#?}", case.name);
        assert!(report.unreached.is_empty(), "{}: {report:#?}", case.name);
    }
}

#[test]
fn removing_a_rule_breaks_the_promise_that_rests_on_it() {
    for rule in Rule::all() {
        let (name, promise) = rule.witness();
        let report = Case::named(name).unwrap().run(Some(rule));
        let broken = report.violation.as_ref().map(|(promise, _)| *promise);
        assert_eq!(broken, promise, "without {rule}: {report:#?}");
    }
}
