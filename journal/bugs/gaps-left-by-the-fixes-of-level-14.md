# Gaps that the fixes of level 14 leave

State: open.

The authors and testers of those fixes named these. None has been reproduced by a test, and no fix has been tried.

- A follower purges a repository in order to copy it again after a lost transfer. If its gateway dies between those two writes, and the primary is lost too, the repository looks purged. Its unsent fork keeps the references.
- A purged repository's post-receive run can fire in an older repository that was undeleted or restored, and then renamed to its name.
- `backup` exits 0 for a pointer whose file of Git LFS was never uploaded, and for a wrong cluster that is not empty.
- A fork or an undelete that races a delete can pass its tenant's limit of bytes.
