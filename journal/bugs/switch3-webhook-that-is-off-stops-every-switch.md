# A webhook's large backlog called off every planned switch

State: fixed.

**Found by** the independent test of the fixes to copying. Over 1,024 repositories owed the cluster's webhook a call, and turning it off did not help. Each try held clients for 20 s. No release had this.

**Cause.** The handover failed if the backlog did not fit a checkpoint.

**Fix.** It then hands over a time. The successor lists the repositories, and sends each one's events since.

**Cost.** Such a switch takes up to 3 s longer, and repeats the calls from a minute before the first owed event.

**Tests.** `TestASwitchHandsOverABacklogThatIsTooLargeToName`.
