package inputs

import (
	"fmt"
	"path"
	"path/filepath"
	"strconv"

	"example.org/tess/internal/site/sandbox"
)

// paths says where inputs that are files lie, whether they are copies or not, so that a job can move from one kind of machine to the other.
type paths struct {
	Config
	box    *sandbox.Sandbox // nil until a step is awaited
	viewed map[int]bool     // the inputs for which the program gets a view
}

func (in *paths) showView(i int, on bool) {
	if in.viewed == nil {
		in.viewed = map[int]bool{}
	}
	in.viewed[i] = on
}

func (in *paths) size(i int) int64 { return in.files[i].GetFile().GetSize() }

// bytes is the room that the binding has for them.
func (in *paths) bytes() (total int64) {
	for i := range in.files {
		total += in.size(i)
	}
	return total
}

func (in *paths) name(i int) string { return in.box.Inside(in.path(i)) }

// path gives each input a folder of its own, since two may have one name. It is numbered as in the whole job.
// A program that stays up sees several attempts' inputs, and may keep a file open while its path stays the same. Only that file's own
// attempt answers and watches its reads, so no two attempts share a path.
func (in *paths) path(i int) string {
	if in.common {
		return in.commonPath(i)
	}
	folder := strconv.Itoa(int(in.Binding.GetPiece().GetFirstInput()) + i/in.Plan.Width())
	if k := i % in.Plan.Width(); k > 0 {
		folder += "." + in.Binding.GetFriends()[k-1].GetName()
	}
	if in.viewed[i] {
		folder += "-later"
	}
	if in.Plan.StaysUp() {
		id := in.Binding.GetId()
		folder = fmt.Sprintf("%d.%d-%d.%s", id.GetJob(), id.GetPiece(), id.GetAttempt(), folder)
	}
	if in.Mounted || in.Binding.GetProgram().StreamsFiles() {
		folder = filepath.Join(sandbox.FuseFolder, folder)
	}
	return filepath.Join(in.box.Inputs(), folder, path.Base("/"+in.files[i].GetFile().GetPath()))
}

// commonPath keeps the folders of the files of --with, so that one can name another that lies beside it.
func (in *paths) commonPath(i int) string {
	with := in.Binding.GetWith()
	for ; i >= len(with[0].GetInputs()); with = with[1:] {
		i -= len(with[0].GetInputs())
	}
	return filepath.Join(in.box.Inputs(), "with", with[0].GetName(), path.Clean("/"+with[0].GetInputs()[i].GetFile().Shown()))
}
