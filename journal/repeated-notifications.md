# The notification example could notify a follower twice

An independent test of the examples suspected this from reading. Two overlapping runs of `notify_followers.py` start from the
same checkpoint, and a scan can return a follower again who was removed and added with an older time. Each queued a second row.

A new outbox now has a uniqueness constraint, with which 400,000 random followers took 16 s instead of 3.5 s on a shared machine. The test is
`test_overlapping_notification_jobs_notify_each_follower_once`.
