# A running job reads a renewed secret in layouts that the pilot accepts

**Found by** an independent model tester of the fixes.

**How it showed.** With a hidden file in a `--mount` on another disk: a Kubernetes item in a subfolder (`HOW=k8s`), a folder that only an ACL opens (`HOW=acl`), and a mount point that is unmounted and replaced (`HOW=bind`). 0.5.0 leaks in all three.

**Cause.** The check passed over the `..data` link on the way, read only mode bits, and trusted a mount point to stay.

**Fix.** A volume whose subfolders hold only secrets is shown empty, and any other is refused. A POSIX ACL that names `nobody` is heeded. A mount point counts as any file does.

**Test.** `TestAKubernetesItemInASubfolderStaysHidden`, `TestAnACLThatLetsJobsInIsHeeded`, `TestABoundSecretThatCanOnlyBeCoveredIsRefused`.

**Cost.** The last two layouts are refused at the start, with the cause. NFSv4 ACLs are not read.
