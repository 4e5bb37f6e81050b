# Runs one job of an HTCondor submit file as HTCondor would: in a directory that holds only its
# own inputs, keeping what it leaves there. tess submit --condor sends this file with the task.
# To set a variable that the job inherits would change the job's, so all of these start with _tess_.
set -eu
_tess_top=$PWD _tess_own=$PWD/.condor _tess_task=$TESS_TASK _tess_path=$PATH
PATH=/usr/bin:/bin:$PATH
_tess_env=$(command -v env) _tess_nice=$(command -v nice || echo nice)
mkdir -p .condor/work .condor/seen .condor/kept .condor/taken .condor/added
for _tess_name in * .[!.]* ..?*; do
	[ "$_tess_name" = .condor ] || { [ ! -e "$_tess_name" ] && [ ! -L "$_tess_name" ]; } || mv "./$_tess_name" .condor/added/
done
mkdir files
cd ./.condor/work
unset OLDPWD
export _CONDOR_SCRATCH_DIR="$PWD" _CONDOR_JOB_IWD="$PWD" _CONDOR_JOB_AD="$_tess_own/job.ad"
export TMPDIR="$PWD" TMP="$PWD" TEMP="$PWD"

folder_for() { [ -d "${1%/*}" ] || mkdir -p "${1%/*}"; }

# load NAME runs the lines that were too long for an argument.
load() { . "$_tess_own/lines/$1"; }

# copy FROM TO: a folder adds to the one that is there, and a file replaces the one.
copy() {
	if [ -d "$1" ]; then
		mkdir -p "$2"
		cp -Rp "$1/." "$2"
	else
		folder_for "$2"
		[ ! -e "$2" ] || rm "$2"
		cp -Rp "$1" "$2"
	fi
}

# bring SENT NAME
bring() {
	copy "$_tess_own/in/$1" "./$2"
	[ -d "$_tess_own/in/$1" ] || return 0
	_tess_folders=$((_tess_folders + 1)) _tess_name=./$2
	[ "$2" != . ] || _tess_name=.
	eval "_tess_sent$_tess_folders=\$1 _tess_name$_tess_folders=\$_tess_name"
}
_tess_folders=0

# each_folder COMMAND... runs it with SENT and NAME of each folder that was brought.
each_folder() {
	set -- 0 "$@"
	while [ "$1" -lt "$_tess_folders" ]; do
		_tess_n=$(($1 + 1))
		shift
		set -- "$_tess_n" "$@"
		with_folder "$@"
	done
}

with_folder() {
	eval "set -- \"\$@\" \"\$_tess_sent$1\" \"\$_tess_name$1\""
	shift
	"$@"
}

# link COPY TARGET: a folder was sent as a copy of another, in place of a link. If the job has both it gets the link, so that what it writes arrives.
link() { [ ! -d "$_tess_own/in/$2" ] || each_folder link_in "$1" "$2"; }

link_in() {
	case $1 in "$3"/*) ;; *) return 0 ;; esac
	_tess_copy=$4${1#"$3"} _tess_to= _tess_mixed=
	aim "$2" "$3" "$4"
	each_folder aim "$2"
	each_folder mixes "$1"
	if [ "$_tess_to" ] && [ -z "$_tess_mixed" ] && [ ! "$_tess_copy" -ef "$_tess_to" ]; then
		rm -rf "$_tess_copy"
		ln -s "$PWD${_tess_to#.}" "$_tess_copy"
	fi
}

aim() { case $1/ in "$2"/*) _tess_to=${_tess_to:-$3${1#"$2"}} ;; esac; }

# mixes notes whether another folder has brought something to the same place as the copy.
mixes() {
	case $_tess_copy/ in "$3"/*)
		_tess_name=$2${_tess_copy#"$3"}
		[ "$_tess_name" = "$1" ] || [ ! -e "$_tess_own/in/$_tess_name" ] || _tess_mixed=1 ;;
	esac
}

# bring_files SENT... brings plain files to the top.
bring_files() { (cd "$_tess_own/in" && cp -fp "$@" ../work/); }

# ready PROCESS adds what --send gave every job, and describes the job. In a retry, the script has set TESS_TASK to the first task.
ready() {
	[ ! -f "$_tess_own/links" ] || . "$_tess_own/links"
	printf 'ClusterId = %s\nProcId = %s\nRequestCpus = %s\n' "$TESS_TASK" "$1" "$TESS_CORES" >"$_CONDOR_JOB_AD"
	for _tess_name in ../added/* ../added/.[!.]* ../added/..?*; do
		if [ -e "./${_tess_name##*/}" ] && [ -e "$_tess_name" ]; then
			copy "$_tess_name" "./${_tess_name##*/}"
		elif [ -e "$_tess_name" ] || [ -L "$_tess_name" ]; then
			mv "$_tess_name" .
		fi
	done
}

# follow copies a growing file from descriptor 5 until it is told to stop.
follow() {
	_tess_stop=
	trap '_tess_stop=1' TERM
	until [ "$_tess_stop" ]; do
		cat <&5
		sleep 1 >/dev/null 2>&1 &
		[ "$_tess_stop" ] || wait $! || :
	done
}

# each_file FUNCTION calls it with the name and the state of each file at the top. One stat serves many files.
each_file() {
	for _tess_name in * .[!.]* ..?*; do
		[ ! -f "$_tess_name" ] || set -- "$@" "$_tess_name"
		[ $# -le 200 ] || { with_states "$@"; set -- "$1"; }
	done
	[ $# = 1 ] || with_states "$@"
}

with_states() {
	_tess_call=$1
	shift
	stat -L -c '%i %s %y' -- "$@" >../states
	for _tess_file; do
		read -r _tess_state
		"$_tess_call" "$_tess_file" "$_tess_state"
	done <../states
}

see() { echo "$2" >"../seen/$1"; }

# run STDIN STDOUT STDERR COMMAND...: a stream with a name goes to that file, and from there to the job's log.
# No pipe is involved, so the job ends with its program, whatever that leaves running.
run() {
	_tess_in=$1 _tess_out=${2:+$_tess_top/files/$2} _tess_err=${3:+$_tess_top/files/$3} _tess_followers= _tess_status=0
	_tess_signals='HUP INT QUIT TERM USR1 USR2'
	shift 3
	each_file see
	exec 3>&1 4>&2 6</dev/null 7</dev/null
	if [ "$_tess_out" ]; then
		folder_for "$_tess_out"
		exec 3>"$_tess_out" 6<"$_tess_out"
		follow 5<&6 &
		_tess_followers=$!
	fi
	if [ "$_tess_err" ] && [ "$_tess_err" = "$_tess_out" ]; then
		exec 4>&3
	elif [ "$_tess_err" ]; then
		folder_for "$_tess_err"
		exec 4>"$_tess_err" 7<"$_tess_err"
		follow 5<&7 >&2 &
		_tess_followers="$_tess_followers $!"
	fi
	trap : $_tess_signals # the program may signal its whole group, as with kill 0
	(
		PATH=$_tess_path TESS_TASK=$_tess_task
		exec "$@" <"$_tess_in" >&3 2>&4 3>&- 4>&- 6<&- 7<&-
	) || _tess_status=$?
	trap - $_tess_signals
	[ -z "$_tess_followers" ] || { kill $_tess_followers 2>/dev/null || :; wait; cat <&6; cat <&7 >&2; }
	[ "$_tess_status" = 0 ] || exit "$_tess_status"
}

# take PATH NAME sets a copy aside, in which links are replaced by what they lead to.
# A hard link will do for a file, unless it is on another file system.
take() {
	[ -e "$1" ] || { echo "the job left no ${1#./}, which transfer_output_files names" >&2; exit 1; }
	if [ -d "$1" ]; then
		cp -RL "$1" ../copy
		chmod -R u+w ../copy
	elif [ -L "$1" ] || ! ln "$1" ../copy 2>/dev/null; then
		cp -L "$1" ../copy
	fi
	put ../copy "../taken/$2"
}

take_new() { each_file take_if_new; }

take_if_new() {
	_tess_seen=
	[ ! -e "../seen/$1" ] || read -r _tess_seen <"../seen/$1"
	[ "$_tess_seen" = "$2" ] || take "./$1" "$1"
}

# remap NAME NEW moves something that was just taken. No new name means /dev/null.
remap() {
	if [ -z "$2" ]; then rm -rf "../taken/$1"; elif [ -e "../taken/$1" ]; then put "../taken/$1" "$_tess_top/files/$2"; fi
}

# keep puts the rest of what was taken out of the reach of remap.
keep() { merge ../taken ../kept; }

merge() {
	for _tess_each in "$1"/* "$1"/.[!.]* "$1"/..?*; do
		[ ! -e "$_tess_each" ] || put "$_tess_each" "$2/${_tess_each##*/}"
	done
}

# put FROM TO moves a file or folder. Folders merge, and a file never replaces another.
put() {
	if [ -d "$1" ] && [ -d "$2" ]; then
		merge "$1" "$2"
		rmdir "$1"
		return
	fi
	_tess_to=$2 _tess_n=0
	while [ -e "$_tess_to" ]; do _tess_to=$2.$((_tess_n += 1)); done
	[ "$_tess_n" = 0 ] || echo "tess: two outputs are named ${2##*/}, so one is kept as ${_tess_to##*/}" >&2
	folder_for "$_tess_to"
	mv "$1" "$_tess_to"
}

eval "$1"
merge ../kept "$_tess_top/files"
