# Open: the power loss emulation could not read its own journal

The fault suite showed this once, in `test_power_losses_with_data_beyond_the_cache[14]` on commit 7c65671.

**Symptom.** `read_records` in `power_loss.py` found a negative size in the undo journal of a killed node, and ended the test. That history was not checked.

**Cause.** The journal belongs to the test's preloaded library, not to the server. By reading, a kill can cut one thread's record short
while another thread still appends a complete one.

**Status.** No fix has been attempted, and the test was not repeated.
