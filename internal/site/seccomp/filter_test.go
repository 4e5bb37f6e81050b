package seccomp

import (
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

func TestNumbersAreThoseOfEachArchitecture(t *testing.T) {
	dir, err := exec.CommandContext(t.Context(), "go", "list", "-f", "{{.Dir}}", "golang.org/x/sys/unix").Output()
	if err != nil {
		t.Fatal(err)
	}
	for column, arch := range []string{"amd64", "386", "arm64", "arm"} {
		source, err := os.ReadFile(fmt.Sprintf("%s/zsysnum_linux_%s.go", strings.TrimSpace(string(dir)), arch))
		if err != nil {
			t.Fatal(err)
		}
		for call, row := range numbers() {
			want, name := "-1", strings.Replace(strings.ToUpper(call), "NEWFSTATAT", "(?:NEWFSTATAT|FSTATAT|FSTATAT64)", 1)
			if found := regexp.MustCompile(`\bSYS_` + name + ` += (\d+)`).FindSubmatch(source); found != nil {
				want = string(found[1])
			}
			if fmt.Sprint(row[column]) != want {
				t.Errorf("%s on %s is %s, not %d", call, arch, want, row[column])
			}
		}
	}
}

// verdict runs a filter as the kernel would. The machine of package bpf reads words as big-endian.
func verdict(t *testing.T, filter *unix.SockFprog, arch uint32, number int, arg uint32) uint32 {
	program, _ := bpf.Disassemble(unsafe.Slice((*bpf.RawInstruction)(unsafe.Pointer(filter.Filter)), filter.Len))
	machine, err := bpf.NewVM(program)
	if err != nil {
		t.Fatal(err)
	}
	data := make([]byte, 64)
	for at, word := range map[int]uint32{numberAt: uint32(number), archAt: arch, argsAt + 8: arg} {
		binary.BigEndian.PutUint32(data[at:], word)
	}
	action, err := machine.Run(data)
	if err != nil {
		t.Fatal(err)
	}
	return uint32(action)
}

func TestAFilterTakesTheFirstRuleThatFitsAndAllowsTheRest(t *testing.T) {
	table := numbers()
	names := slices.Sorted(maps.Keys(table))
	var rules []Rule
	for i, name := range names {
		rules = append(rules, Rule{name, []Test{Has(1, 6), Not(Is(1, 4))}, uint32(1000 + i)}, Rule{name, []Test{Not(Is(1, 0))}, uint32(2000 + i)})
	}
	filter := Build(rules)
	columns := map[string]map[int]uint32{
		"amd64": {0: unix.AUDIT_ARCH_X86_64, 1: unix.AUDIT_ARCH_I386}, "arm64": {2: unix.AUDIT_ARCH_AARCH64, 3: unix.AUDIT_ARCH_ARM},
	}[runtime.GOARCH]
	for column, arch := range columns {
		for number := range 500 {
			want := map[uint32]uint32{0: unix.SECCOMP_RET_ALLOW, 2: unix.SECCOMP_RET_ALLOW, 4: unix.SECCOMP_RET_ALLOW}
			if i := slices.IndexFunc(names, func(name string) bool { return table[name][column] == number }); i >= 0 {
				want[2], want[4] = uint32(1000+i), uint32(2000+i)
			}
			for arg, action := range want {
				if got := verdict(t, filter, arch, number, arg); got != action {
					t.Errorf("call %d of %#x with %d gives %d, not %d", number, arch, arg, got, action)
				}
			}
		}
		if verdict(t, filter, arch, 1<<30|42, 0) != Fail(unix.ENOSYS) {
			t.Error("a call of x32 passes")
		}
	}
	if verdict(t, filter, unix.AUDIT_ARCH_PPC, 3, 0) != Fail(unix.ENOSYS) {
		t.Error("an unknown architecture passes")
	}
}
