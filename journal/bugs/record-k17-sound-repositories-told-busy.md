# Pushes that had no quorum used up the memory of those that had

State: fixed. Found by the independent check of clients' records.

**How it showed.** With two disks of six stalled, pushes to 150 repositories without a quorum filled a small gateway. Sound repositories were told `busy`.

**Cause.** Each such push holds its memory for four to nine seconds. The budget bounded a repository and a token, but not all of those together.

**Fix.** Late pushes beside a majority that is down, full or lastingly slow may hold a quarter of the memory for requests. Beyond that, pushes to such groups are refused at once.

**What failed, or was set aside.** At first a member that was only overdue counted too. One late ping beside one stalled disk would then have refused a sound repository.

**Cost.** In a wide outage, a push is refused that might have been served if the outage had ended within its four seconds.

**Test.** `TestPushesBesideStalledDisksLeaveRoomForOthers`.
