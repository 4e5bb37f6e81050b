# One turn for each task

The trials are being written up.
