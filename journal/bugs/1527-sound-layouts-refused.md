# Pilots refused layouts that kept their token

**Found by** an independent model tester of the fixes; caused by the fix of 602.

**How it showed.** A pilot would not start with its token alone in a Kubernetes volume, two levels below a closed folder, or bind-mounted.

**Cause.** The volume's own entries counted as other files, only the nearest folder's permissions were read, and a mount point was taken for a file that can be replaced.

**Fix.** Such a volume is shown empty, every folder on the way from the mount counts, and a mount point is only covered.

**Test.** `TestAKubernetesVolumeOfSecretsIsShownEmpty`, `TestAClosedFolderOnTheWayKeepsASecret`, `TestASecretThatIsAMountPointIsNotRefused`.

**Cost.** None.
