# GPUs: device files in the sandbox, and the batch system's word

**Problem.** `resource.Vector` and the plan counted GPUs, and the simulated heavy night relied on that, but the wire form had no
such field. The advice for `request_gpus` was to use a tag. An independent model tester found that this could not work: a sandbox
has a fixed `/dev`, and its mounts are `nodev`. A tag also lets any number of jobs onto one device.

**Decision.** `Resources.gpus` carries the count. The leader only counts; the pilot picks the devices (`site/gpu`). No option below
was timed, and only the chosen ones were built, except where it says so.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How is a job kept to its own? | Its sandbox has only its own `/dev/nvidiaN`. A pilot without isolation refuses `--gpus`. | `CUDA_VISIBLE_DEVICES` alone: a script that sets it to 0 lands on a neighbour's device. |
| What may a pilot lend? | What that variable names, and nothing if it is unset. | All that it can open: a batch system without device control groups leaves others' devices open. |
| Which file is device 1? | The minor number from `nvidia-smi -q -x`. Jobs get UUIDs. | Taking 1 for `/dev/nvidia1`: the orders differ, and under a control group the list starts again at 0. NVML needs cgo. |
| When is a device free? | When the attempt's sandbox is released. The next job waits, off its clock. | Trusting the leader's count: it binds a job while the one that it displaces still saves. |
| A program that stays up | It ends with its attempt. | Parking it: it would keep the device's memory while the next job has the device. The price is one start for each piece. |
| The driver in an image | Each library is bound into `/.singularity.d/libs`. | Setting `LD_LIBRARY_PATH`, which replaces the image's own, where its CUDA runtime is. `--nv` searches by itself, inside the sandbox. |

**What failed.** Binding the libraries' folder as one made Apptainer fail: it takes that target a file at a time. And a plain tree
has none of the scripts by which Apptainer adds that folder to the search path, so the pilot sets the variable for such an image.

**Upgrades.** A 0.6 leader would keep the field and ignore it, and run the job on any machine. So the client asks first whether the
leader is newer, and the leader refuses until `queue.Nights` and marks the task with `Info.wants_gpus`, which raises the records'
format. A 0.6 pilot lends none, so no such job fits it.

**Tested with** fake devices and a fake `nvidia-smi`, on a running grid, with real Apptainer.
It then ran once on a real H200 with driver 580. A CUDA 13 kernel gave the right sum in each of three isolated, traced jobs, which took 0.36 to 0.41 s against 0.49 s for a first run outside.
A job without `--gpus` found no device, though it set CUDA's variables. Several real devices, and a real one in an image, have not been tried.

## The exact rules in release 0.7

A job gets so many whole NVIDIA devices to itself, on a pilot that lends them. A task file and Python say `gpus`.
Its `/dev` has only those, and CUDA numbers them from 0. `CUDA_VISIBLE_DEVICES` has their UUIDs, whatever the task sets, and `TESS_GPUS` their count.
An isolated job that asked for none sees none. To choose a model, `--require` a tag that the site gives it.

The machine's driver comes last on `LD_LIBRARY_PATH`, in an image too, and its `nvidia-smi` is in `/job-gpu/bin`. Bring the CUDA runtime in your image or software.
A program that stays up is not kept for the next job or piece. `--gpus` is refused until every matchmaker runs release 0.7.

A pilot lends no GPU by default. With `--gpus auto` it lends those that `CUDA_VISIBLE_DEVICES` names, by UUID or by their numbers in `nvidia-smi`, and none if that is unset.
`--gpus N` lends the first N of them, and refuses to start with fewer. `tess run-local` takes a job's devices from the same variable.
Each goes to one job at a time, and other jobs still use the cores.

The pilot needs isolation, `nvidia-smi` on `PATH`, and `libcuda.so.1` on `LD_LIBRARY_PATH` or known to `ldconfig`. `TESS_GPU_DEV` names the folder of the device files, if that is not `/dev`.
