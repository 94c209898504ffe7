# A pack that was taken down whole still needed its source

- **Found by** a model that tested takedowns and wrote none of the code.
- **Symptom.** Once the source files were deleted, `/readyz` failed, and `publish` refused the empty directory.
- **Cause.** The origin also checked taken-down files.
- **Fix.** It does not scan a pack whose every file is taken down, and a withdrawn piece never counts as damaged. So no `publish` is needed. A cancellation resumes both checks.
- **Limit.** While other files remain in the pack, a taken-down file is still checked, because its neighbours may share pieces with it. Publishing without it ends that.
- **Tests.** `TestPackThatIsTakenDownNeedsNoSource`, and `TestServerIsReadyWithoutTheSourceOfAnExpiredPack` on real processes
