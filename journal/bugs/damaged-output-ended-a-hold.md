# Damage to an output let a vacuum expire its subscriber's unread versions

**Found by** a review of the design, and then an independent test of the operator's tools, each, run by a model.

**Showed.** Once the output was mended, the subscriber got `ExpiredError`.

**Cause.** Cleanup fell back on the version at which the subscriber had begun, and ignored that because it had expired.

**Fix.** A place that cannot be read holds every version that it might be, within the hold.

**Test.** `test_a_place_holds_while_its_output_is_damaged`.

**Cost.** No request. Versions stay for up to the hold longer.
