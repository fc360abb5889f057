# A second suspension erased an undecided one

An independent test of suspensions found this.

**Symptom.** All nodes were suspended for 12 s, two ran for 0.3 s, and were suspended again for 1.5 s. Pending writes applied after 14.6 s.

**Cause.** A silent peer delayed the decision about the first jump of the wall clock, and the second jump replaced its record.

**Fix.** An undecided jump is added to the next one. The test is `SecondSuspensionDoesNotEraseAnUndecidedOne`.

**Cost.** None is known.
