# An Apptainer file's embedded overlay was dropped

**Found by** an independent model tester of the clients.

**How it showed** Jobs committed with the files that lay under the overlay.

**Cause** `apptainer build --sandbox` unpacks only the system partition.

**Fix** The client reads the file's descriptors, and refuses an overlay before it sends anything. An image under `/cvmfs` is not unpacked.

**Test** `TestAnImageWithAnOverlayIsRefused`.

**Cost** Such an image must be built again with its changes. A client of 0.5.0 does not make the check.
