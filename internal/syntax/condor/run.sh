# Runs one job of an HTCondor submit file as HTCondor would: in a directory that holds only its
# own inputs, keeping what it leaves there. tess submit --condor sends this file with the task.
set -eu
top=$PWD
mkdir -p .condor/work .condor/seen .condor/kept
# What --send added is for every job.
for name in * .[!.]* ..?*; do
	[ "$name" = .condor ] || { [ ! -e "$name" ] && [ ! -L "$name" ]; } || mv "./$name" .condor/work/
done
mkdir files
cd .condor/work
export _CONDOR_SCRATCH_DIR="$PWD" _CONDOR_JOB_IWD="$PWD" _CONDOR_JOB_AD="$top/.condor/job.ad"
export TMPDIR="$PWD" TMP="$PWD" TEMP="$PWD"
printf 'ClusterId = %s\nProcId = %s\nRequestCpus = %s\n' "$TESS_TASK" "$TESS_JOB" "$TESS_CORES" >"$_CONDOR_JOB_AD"

folder_for() { [ -d "${1%/*}" ] || mkdir -p "${1%/*}"; }

# bring SENT NAME
bring() {
	folder_for "./$2"
	cp -Rp "$top/.condor/in/$1" "./$2"
}

# follow copies a growing file from descriptor 5 until it is told to stop.
follow() {
	stop=
	trap 'stop=1' TERM
	until [ "$stop" ]; do
		cat <&5
		sleep 1 >/dev/null 2>&1 &
		[ "$stop" ] || wait $! || :
	done
}

identity() { ls -dinL "./$1"; }

# run STDIN STDOUT STDERR COMMAND...: a stream with a name goes to that file, and from there to the job's log.
# No pipe is involved, so the job ends with its program, whatever that leaves running.
run() {
	from=$1 out=${2:+$top/files/$2} err=${3:+$top/files/$3} followers= status=0
	shift 3
	for name in * .[!.]* ..?*; do
		[ ! -f "$name" ] || { identity "$name" >"../seen/$name"; touch -r "./$name" "../seen/$name"; }
	done
	exec 3>&1 4>&2 6</dev/null 7</dev/null
	if [ "$out" ]; then
		folder_for "$out"
		exec 3>"$out" 6<"$out"
		follow 5<&6 &
		followers=$!
	fi
	if [ "$err" ] && [ "$err" = "$out" ]; then
		exec 4>&3
	elif [ "$err" ]; then
		folder_for "$err"
		exec 4>"$err" 7<"$err"
		follow 5<&7 >&2 &
		followers="$followers $!"
	fi
	"$@" <"$from" >&3 2>&4 3>&- 4>&- 6<&- 7<&- || status=$?
	[ -z "$followers" ] || { kill $followers; wait; cat <&6; cat <&7 >&2; }
	[ "$status" = 0 ] || exit "$status"
}

# keep PATH NAME sets a copy aside, in which links are replaced by what they lead to.
keep() {
	[ -e "./$1" ] || { echo "the job left no $1, which transfer_output_files names" >&2; exit 1; }
	if [ -d "./$1" ] || [ -L "./$1" ]; then cp -RL "./$1" ../copy; else ln "./$1" ../copy; fi
	(put ../copy "../kept/$2")
}

keep_new() {
	for name in * .[!.]* ..?*; do
		seen=../seen/$name
		[ -f "$name" ] || continue
		if [ ! -e "$seen" ] || [ "$name" -nt "$seen" ] || [ "$name" -ot "$seen" ] || [ "$(identity "$name")" != "$(cat "$seen")" ]; then
			keep "$name" "$name"
		fi
	done
}

# remap NAME NEW, where no new name means /dev/null.
remap() {
	if [ -z "$2" ]; then rm -rf "../kept/$1"; elif [ -e "../kept/$1" ]; then (put "../kept/$1" "$top/files/$2"); fi
}

# put FROM TO moves a file or folder. Folders merge, and a file never replaces another.
put() {
	if [ -d "$1" ] && [ -d "$2" ]; then
		for from in "$1"/* "$1"/.[!.]* "$1"/..?*; do
			[ ! -e "$from" ] || (put "$from" "$2/${from##*/}")
		done
		rmdir "$1"
		return
	fi
	to=$2 n=0
	while [ -e "$to" ]; do to=$2.$((n += 1)); done
	[ "$n" = 0 ] || echo "tess: two outputs are named ${2##*/}, so one is kept as ${to##*/}" >&2
	folder_for "$to"
	mv "$1" "$to"
}

eval "$1"
put ../kept "$top/files"
