# Full notes of releases 0.1.0 to 0.6.0

These are the notes as each release gave them, with every upgrade step and every wrong result that it fixed. The [changelog](../CHANGELOG.md) has the main points.

## 0.6.0

This release only corrects. Much that used to commit a wrong or short result is now refused, or waits.

### Upgrade steps

**Operators.** A grid of 0.5.0 or 0.4.0 upgrades a server at a time, and everything that it stored opens. From 0.4.0, follow the steps under 0.5.0 too.
There is no way back once every matchmaker is upgraded: the queue's format becomes 3.

1. Upgrade the matchmakers, then stores, origins, caches and relays, then gateways, factories and pilots, and users' `tess` last. Finish any store's drain first.
   The new `tess grid --check` fails while every matchmaker is 0.4.0, so upgrade one first.
   Some fixes begin only when the last matchmaker is upgraded, so remove one that is gone for good. A pilot keeps its faults until it is upgraded.
2. Run `tess grid --check --deep` once the stores are upgraded. It reads every copy, and names each job whose output no store has whole.
3. If `node remove` has locked your grid out ("an admin has revoked or banned ,"), start all matchmakers on this release. That mends it, as a restore mends a backup.
4. Let an origin in front of XRootD reach the xroot port of a single server too. In a cluster, keep `data-servers` in the origin's `--dir`: delete a server that is gone, and write the exports of one that does not export the whole archive. Give an empty origin or data server one folder.
5. Write `allow_groups` as the provider's paths: `/cms/higgs`, not `cms.higgs`. A group with a dot of its own gets a new name (`/my.group` is `my%2Egroup`), so change it in `grid.yaml`.
6. Rotate and retire the key, since capabilities that 0.5.0 signed know no ban. Issue a new `--join` token to the first matchmaker. Replace the token of a pilot that had Apptainer in a home, or its token in a `--mount`, and that of an https archive that redirects to plain HTTP.
7. Leave room on the stores: one may now use up to 15% more than its `--size`, for saves. Upgrade stores and pilots before you drain a cache.
8. At sites: leave out a limit that was written as 0 to mean none. Make a root pilot's `--mount`, and the software in it, readable by others. Give EC2 images `ip`.

| If you | Then |
|---|---|
| Give a working store a new disk | Wait for `tess grid --check --deep` first, or retire the store. |
| Remove a dead store | Wait two leases and its repair. If outputs were lost with it, `tess rm` their jobs first. |
| Put back the disk of every matchmaker, or of the only one | Make a backup from the folder with `tess admin backup FILE --dir`, and restore it. |
| Have a grid where `tess rm` has freed nothing since two restores | Back it up and restore it once more. Ids after a restore are now longer. |
| Keep an origin's archive in `trees` or `spool` under its `--dir` | Give it another `--dir`. Servers deleted others' files in their own folders, and now refuse to start beside them or leave them. |
| Ban a name that has an admin's token | It loses that token too. |
| Revoke a token that `token list` lacks | Add `--unlisted`. |
| Let several users share a `tess up` that cannot isolate jobs | Add `--any-user`. |
| Retire a key while jobs from before the rotation run | It is refused. Wait for them, or add `--force`. |
| Issued an `--only-user` token while a 0.4.0 matchmaker led | If `tess admin token list` does not show it as "site for USER", it has no such limit. Issue another, and revoke it. |
| Run a gateway | Give its account a writable `~/.cache` or `XDG_CACHE_HOME`, so that it can restart in an outage. |
| Set a pilot's `--disk` low | Raise it. A job's software, image and sent files now count against it. |
| Run `tessbench replay` | It now exits 1 for a breach of P6 too. |
| Take one of several origins away for long | Drain it. Otherwise the first read of a file that it has had, and that was listed with no adler32, waits for it. `dataset add` compares up to 4 GiB of those at once, which then need only one origin. With several origins, a list of such files takes up to 20 s more for each 20,000. |
| Have a factory whose `dir` or token lies in a `--mount` and is missing on workers | Upgrade and restart the factory before its workers' `tess`. |
| Find that a pilot "cannot keep" a file from jobs | Move it out of the mounts, or into a folder of its own. That goes for a bind-mounted token too, and for a file that an ACL opens. `tess pilot --check` shows this beforehand. |
| Run a pilot that can write in neither `/tmp` nor `/dev/shm` | Unless it is root's, keep its `--dir` out of every `--mount`. |
| Retire a region's last relay or cache | Drain its sites first, or the check fails. |
| Have linked a name to an account that has another | Run `tess admin link` again after the upgrade. An account logs in under its newest link. |
| Must move a matchmaker in mid-upgrade | Upgrade it as it moves. One of 0.5.0 may not vote again until you do. |
| Restore a backup from before a key's rotation | Give `admin restore` a `--save FILE`. If that key was retired, sites and users then need new tokens. |
| Revoke the token that a matchmaker runs on | It is refused. Use `node remove`. |
| Run a root pilot with a folder in a `--mount` that `nobody` may enter and root's sandbox may not | It refuses to start, and says how to let root in. |
| Remove a disk from an archive for good | Have the origin forget it, or listings above it are refused. |
| Publish by swapping a link that a pilot's `--mount` names | Running jobs now start again. To avoid that, mount the folder above, and keep `--dir` and secrets out of it. |
| Run pilots under a batch system that signals every process, as Slurm does | The save that answers that signal is no longer kept, since a second signal may have cut it short. A job goes on from its save before. |

**Users.**

| If you | Then |
|---|---|
| Find a task held "by the grid" after the upgrade | Its script fills differently under 0.4 and 0.5. Release it if it was submitted to 0.5; otherwise submit it again. |
| Run work that goes an hour without a save | It now waits for a machine that is not reclaimable. To take the risk, name the sites with `--site`. |
| Have a pattern whose braces stand for over 1,024 others | Use several, or a wildcard. Such a task that is queued fails with that reason, as does one whose `--glob` takes over 10 s and 5 ms a name to match. |
| Give a flag twice, or empty, or a number in hexadecimal | Give it once, leave it out, or write it in decimal. |
| Have braces that look like a placeholder, as `{job:04d}`, `{job + 1}`, `{{job}}`, `out_{i:04d}.root` and `m_{Z+LABEL}` do, and are meant as text | Add `--text NAME`. |
| Have a `\` or a comment in a task file's folded command, commas in a value in braces, a count of 0 or a blank key | Write `command: \|`, quote the value, or leave the key out. |
| Run `retry --send` with a path that could mean two of the task's files | Say which with `--send-as NAME=PATH`. |
| Run `tess rm` on some of the jobs that a dataset is made of | Add `--force`. |
| Pick logs with a wildcard in `--glob` | Name `stdout`. A task that was accepted before the upgrade ended keeps its meaning. |
| Read `$TESS_INPUTS` in a job with over about 1,000 inputs | Read the file that `$TESS_INPUTS_FILE` names. |
| Merge listed jobs over several datasets | Expect a result for each dataset. |
| Give a listed job its own `require` | It now adds to the task's. A retry's still replaces it, and with an upgraded `tess`, `--require arch=any` leaves none. |
| Use `--checkpoint` with no `--output` | The checkpoint is now among the outputs. Add `--output` or `--discard-files` to leave it out. |
| Test `complete` for a task whose log passes `max_log` | It is now false. Look at `missing` and `left_out` if the log does not matter. |
| Use `--image` | Variables that Apptainer cannot set, and embedded overlays, are refused. Set `--env OMP_NUM_THREADS=` if you want the image's own value. |
| Add folders or patterns while any origin is plain HTTP | Name the files, or use `--from`. |
| Want hidden names in a dataset's pattern, or have a choice in braces that matches nothing | Spell the dot, and drop the choice. |
| Add software with a link out of its folder, other than to `/usr`, `/etc`, `/cvmfs` and the like | It is refused. Add `--links keep` to leave the link as before, or `--links copy` to upload its target. |
| Run `run-local` twice in one folder | Remove the outputs in between. |
| Use `--condor` | See what is refused now, with `--each`, `--checkpoint` and `--stay-up`. With `transfer_executable = false`, give an absolute path. |
| Repeat a refused request under its key, over HTTP or with an older `tess` | Use a new key: the refusal is final. |
| In Python, give a command as text with `&&`, `\|`, `>` or several lines, or an `each` value with a comma | Use `["sh", "-c", ...]`, or a task file. |
| Read a `tess.map` result that has objects of your own module in another session | Have that module importable there. |
| Use `--entries` on a file whose tree uproot wrote twice | Name the cycle, as in `Events;2`. |
| Repeat a `--condor` submission or a `tess.map` under a key from 0.5.0 | It is refused, since the files that these send have changed. The refusal names the task: look it up, and do not submit it again. |
| Add a folder or pattern that reaches an empty folder, even one that is empty on only some of a cluster's data servers | It is refused, since that may be a disk that is not mounted. If it is unused, add `--skip-empty-folders`. |
| List jobs that name no dataset, some of which read from two, or from the archive and an upload | They have no `{dataset}`. Name the datasets with `--dataset`. |
| Hold memory or disk in memfds, System V segments or open files with no name | These now count, so ask for more `--memory` or `--disk`. Python's `multiprocessing.Array` and `RawArray` count towards `--disk`. |
| Run a job with thousands of processes, or very deep folders | See the new limits. |
| Have `tess.map` carry a package from `pip install --target` or `/cvmfs` | It counts as installed. Put it in the job's software, or on its `PYTHONPATH`. |
| Have deleted a secret from software, an image or sent files | What a 0.5.0 `tess` stored may still hold it. Add them again, remove the old versions and tasks, and replace the secret. |
| Use a path that an own module made and kept, in a `tess.map` that sends that file and uses ROOT, `ctypes`, `__file__` or the working folder | If the job cannot see your folder, using it is an error. Use the relative name, or build the path from `__file__` inside the function. |
| Change a setting that an own module's import declares in C++ or sets in a package, and then call `tess.map` | The job fails by name. Declare or set it inside the function. |
| Send `tess.map` an unseeded `RandomState`, `MT19937` or `SFC64` that you have drawn from or given a state, or a jumped `MT19937` | It is refused. Give it a seed, or make it inside the function. |
| Merge listed jobs of which some read from further datasets or uploads than others | It is refused. Name the samples with `--dataset`, or give the jobs labels. |
| Run jobs that leave thousands of files | Their names now count against your quota. |
| Add a list with sizes while an origin is down | It is refused if two files of one size share an adler32, or with none their name, and only that origin may have one of them. Add it when the origin is up, or drain it. |
| Have a `tess.map` look for a file or folder that you have and the job lacks | `result()` raises `TaskFailed`, even if the function had a fallback. Put it in `send=` and use its relative name, or choose the path before calling `map`. |
| Use the absolute path of a sent file, or of its folder, in a `tess.map` that uses ROOT or `ctypes` | It can only be a key, be returned, or give its `basename`. Use the relative name. |
| Have an own module's import give an environment variable to a package that `tess.map`'s function uses | Give it in `env=`, or the job fails by name. |
| Send `tess.map` an object whose class caches a `__new__` with arguments | Give the class `__getnewargs__`. |
| Send `tess.map` a `random.Random`, or a numpy generator whose state was set, that may have no seed | Using it is an error. Make it inside the function. |
| Return an object that its class keeps in `__new__` as a key | Give the class `__getnewargs__`, or `__eq__` and `__hash__`. |
| Run `retry --send` with a changed file that the task also has under a shorter name, or that lies behind a sent link | It is refused. Say what is meant with `--send-as`. |
| Submit jobs of over 50,000 steps that `--merge` an output with a fixed name | They are refused. Split the task into more jobs, and join those with `tess merge`. |
| Submit a command with no `--` before it, after `--file` or with a `--` of its own, or give `merge` such a one | Put `--` before it. |
| Have `{input}` or `{slice}` in a variable, a redirection, a test or a substitution with `--stay-up`, or a script that goes on after `tess.stay` | It is refused. Move that into the program, or leave `--stay-up` out. |
| Send a folder with a link through `..`, or an absolute one, to something in that folder | It now arrives as a link, and not as a copy, except among a submit file's inputs. |
| Have a `--checkpoint` program keep files in `HOME`, `TMPDIR`, `/tmp` or `/dev/shm` from one start to the next | These are empty at every start. Keep them in the checkpoint. |
| Have an own module whose import stops in the job before it sets up a package that `tess.map`'s function uses | The job fails by name. Send what the module reads. |
| Have a module's function set a package up and do other work under one flag, and run it before `tess.map` | It is refused. Move the settings to a function with `functools.cache`. |
| List a sent module's own folder in `tess.map` | It is refused if yours has more names. Use `glob`, or send a folder. |
| Run `tess get` into the same folder after a restore made a job commit again | It is refused if earlier files would stay. It keeps `.tess-fetched` there to know; use a new folder in place of one that 0.5.0 filled. |

### Wrong results fixed

`tess show TASK` and the manifest of `tess get` tell whether most of these affected a task. Run again those that they did.

| Distrust | Because | To check |
|---|---|---|
| Datasets added by folder or pattern | An unmounted disk, a broken link, an origin that cannot list, or a paused or dropped XRootD server gave part of the folder. Links and hidden folders counted files twice. | Add the same paths again, and compare `tess dataset show --files`. |
| Results from a replaced, rotten or empty file | A new version could give the old bytes, a login page could pass for the file, and a size of 0 was never checked. | Look for sizes of 0, and compare `tess cat` with the archive's copy. |
| Jobs that committed as their pilot was told to leave | A program that exits 0 on a signal committed a short run. | Compare the job's end in `tess show` with its pilot's. |
| `--stream` jobs whose reader has a timeout, and programs with a timeout of their own | A read or a run that the grid had held up was committed short. | Search the jobs' `stderr`. |
| Jobs that ran on a full disk | Short outputs and saves were kept. | Search `stderr` for "No space left". |
| Results that differ on one pilot | Damaged software, images and inputs were used again. | Compare jobs by host. |
| `--checkpoint` jobs that saved | The folder came back without empty folders, links, modes and dates. Sent files in it became outputs. With no `--output` it was dropped. | See whether the program goes by those. |
| Outputs behind links, or beside a file named like the pattern | They were dropped. | Compare the manifest's files with what the program writes. |
| `--stay-up` programs that keep a file open by its path | Different inputs had one path. | See whether inputs share their last name. |
| `--entries` with `--skip-failed` or `--keep-steps` | A job could commit with no files, and steps were misnumbered. | Look for committed jobs with no files. |
| `--image` with `--software` or `--env`, or at a site with `--mount` | Variables and `PATH` were lost, the site's folder hid the image's, and an overlay was left out. | Print the environment in a job. `apptainer sif list` shows overlays. |
| Tasks with more committed jobs than job numbers | A retry crossed a chained task's start, and both ran. | `tess status` says, for example, "7 of 7" for 4. |
| `retry --send` and `merge --send` | They replaced another file or none, dropped an earlier retry's, or missed a waiting merge. | `tess run-local JOB` shows the files. |
| Commands with a flag given twice, leading zeros, an empty value or unfilled braces, and task files with `\` or comments in a command | They were misread. | Compare `tess show` with what you typed. |
| Chained jobs, and merges of listed jobs | Inputs were short, held logs or came as 0, 1, 10, 2. `{dataset}` was empty or renamed. | Look at the manifest's `inputs` and `dataset`. |
| Tasks under a reused `--key` | It gave the old task in silence after new software or data. | `tess show` has the versions. |
| Tasks with `--require` and an architecture or site of a job's or a retry's own | The requirement was dropped. | `tess show JOB` lacks the tag. |
| Files named with `..` from a linked folder | Another folder was sent. | `tess run-local JOB`. |
| Software from conda, or with links out of its folder | Variables differed from `conda activate`'s, and the machine's programs ran. | Add it again, and compare `tess software list --json`. |
| `--condor` tasks | Arguments and jobs differed from HTCondor's, the wrapper ran another program or overwrote variables, and `$(Cluster)` changed in a retry. | Compare `tess show JOB` with `condor_submit -dry-run`. |
| Scripts under `tess.stay` | Unclosed outputs lost their ends, and state carried over from step to step. | Run a few steps without `--stay-up`. |
| `tess.map` scans and variations | An own module had two sets of globals, an installed copy could run in its place, and `result()` froze your classes. | Results that should differ are equal. |
| `tess.map` totals | A split column or a tree with several cycles lost entries, and `MapTask(id)` gave one job's share. | Compare `tess.map(len, ...)` with the files' counts. |
| Python's `each=`, and commands as text | Values were split at commas, and only the part before `&&` ran. | `tess show` has the labels and the command. |
| Tasks that were half done at an upgrade from 0.4, or ran on its pilots after it | The command changed its meaning, or files were dropped. | Compare early and late jobs. |
| A region's results, if a cache's folder was reused in a new grid | It served the old grid's bytes. | Empty that cache. |
| Steps that `--skip-failed` left out | One bad machine could fail sound steps. | `tess show TASK.JOB` has their reasons and the host. |
| Jobs that ran while a pilot's disk failed reads | A program that ignored the error committed. | Search `stderr` for "Input/output error". |
| `tess.map` results built by looping over a set | Each job had its own order, so bins were added to the wrong ones. | Run again, looping over `sorted(names)`. |
| `tess.map` with `from numpy.random import normal` or `from random import gauss` | Every job drew the same numbers. | Look for such imports. |
| Uploaded datasets with links, such as `latest -> v2` | A file was there once for each name. | `tess dataset show NAME --files`. |
| `tess.map` with an unseeded `np.random.default_rng()`, `RandomState()` or `random.Random()` outside the function | Every job drew the same numbers. | Look for such generators. |
| `tess.map` with a class that has several bases | It lost an attribute that one of them had with the same value, and inherited another. | Compare with a run on one file in your session. |
| `tess.map` of a script that reads `sys.modules[__name__]` | The module was empty in the job. | Look for that in the script. |
| `retry --send` of a file behind a sent link, or of one that was sent under two names | The link's folder lost its other files, or the second copy stayed old. | `tess run-local JOB` shows the files. |
| `tess.map` that lists or tests a path in your folder | The job found nothing there. | Compare with a run on one file in your session. |
| `tess.map` results with objects that their class keeps in `__new__` | They merged into one. | Look for repeated objects. |
| Task files that name a path which became a link, or was rolled back | The job got an earlier version. | Compare `tess cat` with the archive's copy. |
| Jobs that write to a sent file, and read it through a link with `..` | The link was a copy. | Look for such links in the folder that you sent. |
| Tasks with a stray word among the flags, as in `--stream true` | That word was the command. | `tess show` has the command. |
| `--stay-up` with a placeholder in a variable, or `tess.stay` with set-up files, standard input or commands after it | Steps got the braces as text, or lacked those. | Run a few steps without `--stay-up`. |
| Conda software whose scripts put a folder before `bin` | The program in `bin` ran. | Add it again, and compare `tess software list --json`. |
| `--checkpoint` programs that read their own files in `HOME` or a temporary folder | After a restart on one machine, they found what a dropped run had left. | See whether the program goes by those. |
| `--checkpoint` programs with children, or whose handler exits, at sites that signal every process | A save was kept though the signal had killed a child, or a second signal had cut the save short. | `tess show` has the reclaimed attempts. |
| Jobs that write to a sent file through a memory map, on a pilot whose `--dir` is on tmpfs | The next job got the changed file, and it was not among the outputs. | Compare jobs by host. |
| Jobs that read a `--mount` while it or a folder in it was replaced, also by swapping a link, or that has names which are not UTF-8 | They found the folder empty, or missed those names. | Ask the site when it published, and compare the job's counts. |
| Jobs after a second restore of a backup whose clocks were ahead | Ids were given twice, so a cache could serve another file's bytes. | See whether task ids repeated. If so, empty the caches. |
| Datasets from an XRootD cluster with a link on only some data servers | The linked files were there twice. | `tess dataset show NAME --files`. |
| A `tess merge` that was submitted before its task was done | Rarely, and more often on a busy grid, its first job ran with no `{parts}`. | `tess jobs MERGE --json` must list `inputs` for every job. |
| Outputs that were written through a sent link to a folder | They were left out, unless that folder was an output too. | Look for such links in the folder that you sent. |
| `--stay-up` scripts that test `{input}` in the shell, or call `tess.stay` twice or after a `cd` | The test saw the braces, the second call never ran, or steps found each other's changes. | Run a few steps without `--stay-up`. |
| `tess.map` with an own module that sets up ROOT or numpy | A job skipped the setting if a flag said that it was made, or if the import stopped before it. | Compare with a run on one file in your session. |
| `tess.map` on machines that see your folder | A job read a sent file there, and not its copy. | See whether you changed it while the task ran. |
| Datasets added by folder while a disk was away with its mount point, as under autofs | Its files were left out. | Add the same paths again with all disks there, and compare the counts. |
| Jobs after a restore, over a file that was first read after the backup and then replaced by one of the same size | Some regions gave the old bytes. | Compare `tess cat` with the archive's copy, and run those tasks again. |
| `tess.map` after your script set `TH1.StatOverflows`, the default `Sumw2`, ROOT's minimizer or integrator options, `np.seterr` or `decimal`'s context | Jobs used the defaults. They now have yours. | Compare with a run on one file in your session. |

### Losses fixed

- A matchmaker whose disk is older than what servers or tokens have seen takes no part, and no store obeys it. The old copy of a moved one is fenced, and a restored one does not join the live grid. You were touched if an acknowledged task is unknown, or its id shows another, after a matchmaker's disk was put back, copied or damaged.
- A matchmaker that has not been heard no longer counts as upgraded. If one was silent during your upgrade from 0.4, empty its folder so that it copies the others' queue.
- Matchmakers verify their tables, and a read error no longer makes one set its state aside.
- `tess grid --check` fails while an output's copies are at one site, a store's disk fails or hangs, or a file's only origin is leaving. A drain verifies the copies that stay.
- No job commits on receipts for copies that have since been lost, and a passing read error loses no copy.
- An `rm` that was refused cannot run later, `rm` takes no file from a dataset unasked, and `get` has its files on the disk before it succeeds.
- Software whose stored bytes were lost is stored again when it is added again.
- A late copy of an admin's request no longer undoes the next one, once the leader and the admin's `tess` are upgraded.
- A pilot holds finished results through a control outage for an hour, and a job waits for a save that the caches cannot read for a moment.
- `tess up` refuses a folder with another grid's `client.yaml`, and a new `--join` token no longer evicts a matchmaker that is running elsewhere.
- A store or cache that restarts keeps its saves and finished pieces, even if it is nearly full. A drained cache hands each to two stores.
- A store that was killed soon after a restore could forget the outputs of a task that had been removed since the backup, and ran again. If `tess grid --check --deep` misses such outputs, stop one store at a time, delete `objects/index` in its folder, and start it.

### Security

- A pilot's token and each `--hide` stay hidden when they are renewed, made late or deleted, though in some folders not from a job that is already running. Jobs see neither the home through Apptainer's folder, nor root's private files, nor the pilots beside theirs. On EC2 they cannot reach the metadata service.
- A merge or a chain shows nothing of a task to those who may not see it.
- Capabilities and sessions end with their holder's right. A ban follows the account under any name, and a group that looks like an allowed one no longer logs in.
- Where it cannot isolate jobs, `tess up` runs only the admin's.
- A path with backslashes cannot leave an S3 archive, and an archive's token follows no redirect to plain HTTP.
- `software add` refuses an empty path, where it uploaded the working directory. Look in `tess software list` for your home, and replace any keys that it held.
- After a restore, running servers bring back the bans and revocations that the backup lacks, and a key that was retired since the backup is retired again.
- Pilots of a removed site get no more jobs, and `tess grid` shows them. Those of a moved site finish and leave.
- `admin link` moves a name, and an account keeps its name when it is renamed at the provider. `login.client_secret` lets CILogon give groups; it is no secret from those who can reach a matchmaker.
- Readers of software or of a task do not get files that were deleted from it or changed. A change now sends the rest of its pack again, unless it is `--private`.
- A pilot refuses to start if jobs would see its token or a `--hide` file once that is renewed. An account's pilots on a machine find each other through `tess-roster-UID` in `/tmp` and `/dev/shm`, and hide each other's jobs.

### Other fixes

- A missing file, a `release` or many skipped steps no longer strand a job, and no pattern, request or estimate kills the leader. A crash of the dispatcher fails `grid --check`, and is recovered from.
- A pilot whose disk hangs, or that reaches no store, gets no work and is named. An idle `--only-user` pilot gets work, two pilots with one name leave each other alone, and jobs larger than a cache do not stop their region.
- Work that would go an hour unsaved is warned of and kept off reclaimable machines. Saves and finished pieces outlive holds, and caches that are added, drained, paused or replaced. One that no cache takes goes to the stores.
- A repeat under a key gets its first answer over the quota, and after an `rm` or a retry. `hold` reaches jobs that wait in a chain, and neither a chain nor a retry waits for room that its own followers hold.
- A store whose disk hangs no longer stops commits. A leader whose reads hang, or whose link loses large packets, is replaced.
- Jobs wait, where they used to fail, while an archive's disk or data server is away. Any origin that has a file can serve it.
- A factory keeps its limits and budget through throttled or stale replies from EC2, a gateway's restart and a lost `dir`.
- `tess admin quorum lost` lasts through restarts, and a server that is listed at another address takes its own back.
- A grid's only matchmaker can be moved, and the first one can return with an empty folder while there is no leader.
- A program that stays up may read at any time, ordinary own modules travel with `tess.map`, and Python's `wait` and `get` warn of what was left out.
- A leader that cannot reach the stores, or is too low on disk for new work, hands over. One slow clock no longer stops `get` and chains. A relay whose disk hangs still follows the directory.
- `key retire` cannot stop an election or end a busy pilot. A new `--join` token works on a server's old folder, an emptied matchmaker finds the others though they have moved, and its certificate names the host in `--listen`.
- Dates go back once clocks that were ahead are put right. `grid --check` fails while a drained or moved site runs jobs through relays that all drain, and a moved site's jobs finish behind a gateway.
- A drained store can be removed as soon as the check passes, and `tess up` leaves out servers that were removed.
- `usage` does not charge a restored backup's age, and `--host` lists a job that a cut-off pilot ran, once that pilot is back.
- While any matchmaker is 0.4.0, `site drain` and the options that it would drop are refused.
- One bad machine fails no job in pieces. Skipped steps and large software rest no sound pilot. One user's many memory sizes, slow submissions or searches do not shut others out.
- An upload whose link keeps breaking goes on where it stopped. An output that fits no two stores is named, and costs a try. A merge with too many parts for one job fails, and names `--fan-in`.
- A job that saves at every attempt does not fail for not saving. One in pieces that is released from a held task runs to its end. A short wait for inputs does not keep a long job from giving way.
- A factory lends again after a full disk, replaces held Slurm pilots, starts pilots for compiled programs and none for jobs that they will not get, and stops no busy pilot for an edit of `site.yaml`.
- A gateway follows moved matchmakers. Pilots heed started Azure events and second notices, and remove the default folders of killed ones.
- A running job's log shows its newest lines past the limit. The web page says when its link stalls, and shows left-out steps.
- A slow listing does not fail after 90 s, or keep other users from submitting. `dataset show` does not warn of outputs that a retry has made again.
- A cache whose disk hangs or fails its reads, or that alone cannot reach a source, is taken over and named. An origin that fails slowly is asked last. A cache's name can pass to another region.
- A job whose input does not come for ten leases gives up its slot. After three failures at a site, a job tries another. Without a leader, a full cache does not fetch a file for each reader, unless it has restarted meanwhile.
- A job is not killed as out of memory for starting a subprocess, nor for its files on tmpfs. One that the grid cuts meets the same limits as a whole one, if its outputs fit its `--disk`. A merge of very many parts gets short names for them.
- Deep folders, huge expansions and malformed lists of files fail their own job, and leave its pilot alone.
- In an `--image`, a `--checkpoint` program is not signalled while it starts. A slow starter with slow saves gets an interval of work from each start.
- In an `--image`, the job's `TMPDIR` wins over the image's. `tess.submit(dataset=[])` is refused.
- A job that waits for its progress finds a cache that returns at a new address. A full store keeps held jobs' saves, and `grid --check` fails from a server's stop until its saves have second copies again.
- A long job whose saves are too large to keep moves, once, to a machine that is never reclaimed, if one has time for it. No job waits for steady pilots whose life is too short for it. `status` and `why` count the jobs that go on unsaved.
- Running jobs' inputs may take five eighths of a cache, down from three quarters, so that finished pieces cannot evict them.
- A replaced server's old folder cannot take the name back from a running successor.

These fixes cost time: trivial jobs run at 37% of their earlier rate, and some nights are longer.
- A job that starves again gives up its slot again, and streaming jobs whose inputs exceed the caches run side by side once their reads are seen to be small.
- `dataset add` refuses a pattern that takes too long to match, and sizes that add up to 8 EiB.
- A full cache that has lost the leader keeps the blocks of jobs that are bound meanwhile.
- An `--image` with no `/tmp` or `/var/tmp` gets both. A pilot that can build no sandbox costs no job a try, and leaves though a FUSE disk hangs.
- A machine that hangs does not take a job's last try. With `--entries --skip-failed`, one on which nothing works hands the job on.
- A region or pilot that cannot reach the stores, a job's save or its parts gives the job to another. A job in pieces ends though two of its regions cannot reach each other.
- Readers leave a cache whose reads hang, and one that cannot call out steps aside. A leader that cannot reach an origin hands over.
- Software and inputs are read again before a save or a result leaves a pilot, which takes time if they are large.
- A save that a power cut has torn, or a server's slow clock, no longer leaves a job's progress with one copy. One cache's refusal of a token does not fail a read that another serves.
- With one matchmaker down, one slow clock does not overrule a right one. A `hold` that crosses a `retry` is kept.
- A job is handed back if a `--mount` or CVMFS repository hangs before its program starts. `tess why` says why an input could not be fetched.
- A job whose process cannot be killed, as when CVMFS hangs, ends within a minute and runs again.

## 0.5.0

A job's steps now run side by side, in any region. ROOT files can be split by entries, Python has `tess.map`, tasks chain on the grid, and software is uploaded once.

### Upgrade steps

**Operators.** A grid of 0.4.0 upgrades a server at a time, and everything that it stored opens. There is no way back: 0.4.0 cannot open the queue once a job has run in pieces, a task has used chains, software or large sent files, or the leader has tidied old records.

1. Upgrade the matchmakers, then stores, origins, caches and relays, then factories and pilots, and users' `tess` last. Use the new `tess` for `tess grid --check` in between. Until the leader is new that check can pass
   too early, so also wait until `tess admin quorum` shows every member as leader or follower.
2. Load the new `deploy/alerts.yml`, which adds `TessOutputsLost` and `TessMatchmakerNotVoting`.
3. Give each site whose pilots cannot isolate jobs a token for each user (`tess admin token issue site NAME --only-user USER`), or its pilots `--any-user`. Such pilots otherwise exit.
   Revoke its old token, which its jobs could read.
4. If `user_claim` is not `sub` or `email`, have people log in with their existing `client.yaml` to keep their names, or run `tess admin link NAME SUBJECT`. A name now belongs to one account.
5. Issue new tokens in place of users' tokens from 0.1.0 that never expire, which are refused.
6. Let an origin in front of an XRootD cluster reach every data server, and log in to the manager with `ztn`, `unix` or nothing. If xroot is not on the URL's port, add `?xroot-port=1094` to `--archive`.

Meanwhile, chains, software, `--skip-failed`, `--hard-time` and retries of cancelled or held jobs exit 75 until the last matchmaker is upgraded. Pieces, `--entries`, `--stay-up`, images, software and sent files of over 256 KiB need upgraded pilots too.
Caches and stores of different releases exchange no copies of saves. Upgrade the stores and pilots before you restore a backup.

**Users.**

| If you | Then |
|---|---|
| Submit with no `--output`, and leave large scratch files | Add `--discard-files`. New files are now kept. |
| Use a label for several words or for code, as in `sh -c 'prog {options}'` | Write `sh -c 'eval prog {options}'`. A value is now one word of text. For a `$` before a value, write `"$"{name}`. |
| Give a command as one string, in `--merge` or a task file | Quote parentheses, `;` and words that start with `#`. Continue a long line with `\`. |
| Write `plots/**.png` | Write `plots/**/*.png`. |
| Have `#` rows in a `queue ... from FILE` | Delete them. They are jobs, as in HTCondor. |
| Run `tess retry --send` on a `--condor` task from an earlier release | Submit the file again. |
| Repeat a `--key` from an earlier release, for a task with `--send` or `--image` | Look the task up with `tess status`. The key now counts as another task's. |
| Run `tess rm` on outputs that a dataset is made of | Run `tess dataset rm` first, or add `--force`. |
| Expect `tess merge` of an unfinished or failed task to exit 1 | Add `--wait`. The merge now waits on the grid. |
| Parse tables or reasons | Use `--json`. `tess jobs` and `tess show` have more columns, `show` has a row for each piece, and steps in a reason count from 1. |
| Are over your quota | Free space before you send files. Uploads under 1 MiB count too. |
| Send over about 3M listed jobs in a request (1M with labels), or compress gRPC requests | Split the request, and send it uncompressed. |

### Wrong results fixed

`tess show TASK` prints a task's command, outputs and labels, which tell whether most of these affected it.

| Distrust | Because | To check or mend |
|---|---|---|
| Datasets made from a folder of an XRootD cluster | They had only one data server's files. Those added with `--from` were whole. | Add the folder again, and compare `tess dataset show NAME@OLD --files` with the new version. |
| Datasets from S3 where a name is both an object and a prefix | They had only the object. | The same. |
| Results from XRootD files with `?`, `%` or a last space in their names, added with no adler32 | Another file of the same size could be served in their place. | Look through `tess dataset show NAME --files`. |
| Outputs and datasets picked with `**` | It matched one level only. | Run the task, or add the dataset, again. |
| Tasks with no `--output` | They committed, and their files were thrown away. | Run them again. |
| `sh -c` scripts with `${job}`, `${input}` or the like, with `{job}>file`, with labels that hold spaces or any of `<>\|&;*$`, or with file names in backquotes, in here-documents or after a comment with an apostrophe | Values were filled in wrongly, or read as code. | Run them again. |
| Task files with a `command` of two lines, numbers such as `010` or `2.5`, commas in a value under `each`, or a job that lacks a label | They were misread. | Compare `tess show` and `tess status` with the file. |
| Jobs whose `stderr` has "Text file busy" | Rarely, a sent program could not be run, and a script that does not stop on errors committed without its output. | Search the committed jobs' `stderr`, and run those again. |
| Tasks that ran `make` on sent sources and products | Sent files all had one date, so stale products were used. | Run them again. |
| `retry --send` of a `--condor` task, of a file inside a sent folder, or with held jobs | Those jobs ran the old code. | Submit the task again. |
| Results of any other `retry --send` | The manifest did not say that they mix two versions of the code. | `tess get` again gives `made_by` for each job. |
| `--condor` tasks | They lost new files with old dates, links, files in `$_CONDOR_SCRATCH_DIR` or `$TMPDIR`, and one of two outputs with the same last name. `queue from`, `matching` and `$(NAME:default)` differed from HTCondor's. | Compare `files/` and the number of jobs with what you expected. |
| `"complete": true` for a `--max-jobs` trial, what was built on one, or a retry's own id | Jobs were missing. | `tess get` again lists them under `left_out`, unless the trial has been removed. |
| Datasets made of outputs | `tess rm` could empty them silently, and tasks over removed outputs were accepted. | `tess dataset show` says which have lost files. |
| Notes that cite `NAME@N` across a restore | The version could be given again to other files. | See whether `tess dataset list` dates it after the restore. |
| A file that you dropped or repaired because "step 2 of 4" failed | The message meant the third step. | `tess show TASK.JOB` lists the inputs in step order. |
| Outputs, if two stores' disks have ever been replaced | `tess grid --check` could pass while the first was still empty. | `tess grid --check` now names each job whose output no store has. |
| Private tasks, under `user_claim: preferred_username` | Another account with the same name could read them. | Check the provider's records for reused names. |

- `tessbench` gave its timed scenarios caches of a third of their real size against the links, except with `--full-size`. Do not compare earlier times with today's; replay the earlier build with `replay --tess`.
- A file added without an adler32 could become unreadable for good after one bad transfer. To mend one, let a job fail on it and add it again; with its adler32, if several origins have it.
- A store could delete a damaged copy that was all that was left of an output.
- A WebDAV folder that could not be opened was listed as a file.
- A `hold`, `release` or `cancel` that had changed nothing took effect when it was repeated under its key.

### Added

- Pieces: the steps of one job run on many machines, and commit once.
- `--entries TREE` makes steps of ranges of entries, and `--stay-up` starts a program once for many steps.
- A Python package, with `tess.map`.
- Chains: `--after`, `--input-task`, `--glob`, `--gather` and `--skip-failed`.
- `tess software` and `--software`.
- `submit --site`, `--hard-time`, `--discard-files` and `--arch any`; `retry --cancelled`; `rm --force`; `get --glob`.
- `dataset add` takes patterns, compressed lists and Rucio dumps of 8 columns. A task file can name uploads and outputs.
- `--condor` takes `+JobFlavour`, `preserve_relative_paths`, other spellings of keywords and, with a note, accounting, priority, streaming and mail keywords.
- `tess show` and `tess jobs` give a running job's time, CPU and memory. The web page has search, and shows servers, hosts and pieces.
- `tess version`, `tess admin token list`, `tess admin link`, and `tess admin site drain` and `resume`. `tess grid` shows versions and unisolated pilots.
- Logins with WLCG's `wlcg.groups` and CILogon's subjects.
- Isolation on kernels from 4.18, and on Ubuntu 24.04 with `deploy/tess.apparmor`.
- Archives may take 6 minutes to a file's first byte, as from tape. An origin spools what it has just hashed (`--spool-size`), so the archive sends it once.
- `.ci/faults` checks every answer that users get while nodes fail, backups are restored and a grid is upgraded.
- `tessbench` has divisible jobs (`--divisible`, `control --slices`), the scenarios `short-steps` and `short-jobs`, each task's turnaround, `hunt`, `simulate --weights` and `control --nights`.

### Changed

- The scheduler is new. It balances all regions and links in one plan, lets short tasks go first, and weighs each site's rate of reclaims for jobs that cannot save.
  It no longer moves a running job to an idle region, or idles a link to refetch less. Most nights end sooner; some do not.
- A file that another region holds is copied from there, if its origin has an `egress` cap. Data that little work waits for may now wait 12 hours for a busy link, not 4.
- Images and sent files are stored by content, so only what changed is uploaded. `tess` keeps a small cache in `~/.cache/tess`.
- Jobs on one machine share one copy of an input. A copy that a program makes of one is writable.
- The warning that a task cannot save gives the command that would make it divisible.
- A failure names its file and slice. One task's faults no longer take pilots away from other users.
- A retry's new files and needs reach the task's held jobs.
- A `--condor` job ends when its executable does, whatever it leaves running.
- Slow or huge requests no longer keep others from submitting.
- Staging, uploads and fetches fill links with a long round trip. A large cache needs far less memory, and converts its index at its first start.
- `tess grid --check` fails while any matchmaker that is not draining has no vote. It names outputs that have one copy, and passes again after a restore.
- Stores mend a lost copy at once, and a nearly full one leaves new objects to the others.
- When no leader can be elected, the error names the silent matchmakers and the command that helps.
- The record of who ran on which host moves from the matchmakers to the stores, and so does old usage. A question about such days, which are over 35 days old, needs a store.
- A job of steps is stopped while a finished step's save is over 7.5 s late, so a reclaim costs one step however slow the caches are. Steps with very large outputs may wait for their saves.
- A resumed job that finds one copy of its save damaged waits 5 minutes for the other, not 9 s. The inputs of steps that it may have to run again are not evicted.
- A cache that stood in for another hands its queued fetches back when that one returns.
- After a restore, an upload that was unused at the backup counts against no quota. A grid that 0.4.0 restored keeps such a charge.
- EC2 images must run user data through cloud-init. A Slurm pilot that can never start is shown as its site's problem. Scratch on tmpfs comes out of the memory that a pilot lends.

## 0.4.0

### Upgrade steps

- Upgrade all matchmakers before you replace one.
- If a program with `--checkpoint` takes over a sixteenth of `--save-every` to save, lengthen that. After a notice it is now killed at the interval's end.

### Wrong results fixed

- Acknowledged work could be lost if a matchmaker's disk was rolled back while another was being replaced.
- A pilot whose check of namespaces met a passing fault, such as a full disk, ran its jobs unisolated. It now exits.
- A hidden file inside a `--mount` became visible to later jobs when it was replaced.

### Changed

- A short stall of the network, a jump of the clock, or a disk lost during a promotion no longer stops the matchmakers.
- Users take turns under overload.
- Caches ask the leader before evicting, and keep room for checkpoints. `tess_cache_passed_bytes_total` and `tess_cache_evicted_unasked_bytes_total` count the exceptions.
- A streaming job no longer waits for ever on a nearly full cache. Regions with small caches refetch less, and may take longer.
- A program that cannot start for lack of processes, memory or files costs no try.
- `tess why` says when a program does not answer the signal to save.

## 0.3.0

### Upgrade steps

- Upgrade stores before caches.
- If a matchmaker's disk has had errors, empty its folder once.

### Wrong results fixed

- A matchmaker whose `MANIFEST` file was damaged could lead with a gap in its state, and lose acknowledged work.
- An output whose second copy was lost during its upload could have one copy for an hour, unreported.

### Changed

- A matchmaker or store whose disk fills or is damaged starts again by itself.
- A save counts as stored when two caches have it, and small ones are copied to the stores.
- Nothing is staged or bound that its cache has no room for, and refetches are rationed.
- A running job that gets no byte of an input for `max_wait` fails. One whose outputs no stores take for that long runs again.
- A failed job's next try may go to another region.
- `tess logs --follow` shows the end of a log that passed the limit.
- `tess admin token issue --save` refuses to replace an admin's `client.yaml` with another kind of token.

## 0.2.0

### Upgrade steps

- Upgrade relays before factories and pilots.
- Use each robot's token once, or issue a new one, to close its name to logins.

### Wrong results fixed

- Jobs could get the old bytes of a file that was replaced by one of the same size and added again with no adler32. Add such datasets again.
- A job could commit a wrong result if its inputs, bundle, saved state or outputs changed on the pilot's disk.
- A stale attempt could delete the checkpoints that its successor needed.
- A login could take a robot's name, or `admin`, and with it their tasks.

### Changed

- A program with `--checkpoint` is stopped if it gets an interval ahead of its last stored save, and may be moved to make room for other jobs.
- Regions fetch files from each other when an origin is busy. In `tess grid`, `FROM ORIGINS` is now `FETCHED` and counts those too, as does `origin_bytes`.
- Fair share and tasks' run times survive an election.
- Factories start fewer needless pilots, and dismiss partly idle ones. A bad `site.yaml` is refused with its line.
- Matchmakers recover from expired certificates, damaged files and slow disks.

## 0.1.0

The first release.
