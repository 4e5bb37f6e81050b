# Runs one job of an HTCondor submit file as HTCondor would: in a directory that holds only its
# own inputs, keeping what it leaves there. tess submit --condor sends this file with the task.
set -eu
top=$PWD
mkdir -p "$top/files" "$top/.condor/work"
cd "$top/.condor/work"

# bring SENT NAME
bring() {
	cp -R "$top/.condor/sent/$1" "./$2"
	chmod -R u+w .
}

# run STDIN STDOUT STDERR COMMAND...: the two streams go to the job's logs, and to files if named.
run() {
	from=$1 out=/dev/null err=/dev/null
	[ -z "$2" ] || { out=$top/files/$2; mkdir -p "${out%/*}"; }
	[ -z "$3" ] || { err=$top/files/$3; mkdir -p "${err%/*}"; }
	shift 3
	# Date the inputs back, so that any write to one shows, however coarse the clock.
	find . -maxdepth 1 -type f -exec touch -t 200001010000 {} +
	touch -t 200001010001 ../started
	{ { status=0; "$@" <"$from" 3>&- || status=$?; echo "$status" >"$top/.condor/status"; } 2>&1 1>&3 |
		tee -a "$err" >&2; } 3>&1 | tee -a "$out"
	read -r status <../status
	[ "$status" = 0 ] || exit "$status"
}

# keep PATH NAME
keep() {
	[ -e "./$1" ] || { echo "the job left no $1, which transfer_output_files names" >&2; exit 1; }
	to=$top/files/$2
	mkdir -p "${to%/*}"
	cp -RP "./$1" "$to"
}

keep_new() {
	find . -maxdepth 1 -type f -newer ../started -exec sh -c 'cp "$@" "$0"' "$top/files" {} +
}

# remap NAME NEW
remap() {
	to=$top/files/$2
	[ ! -e "$top/files/$1" ] || [ "$1" = "$2" ] || { mkdir -p "${to%/*}"; mv "$top/files/$1" "$to"; }
}

eval "$1"
