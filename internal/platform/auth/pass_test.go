package auth

import (
	"errors"
	"testing"
)

func TestAGateRefusesEveryPassOfABackupThatLacksItsSecret(t *testing.T) {
	ca, err := NewCA()
	if err != nil {
		t.Fatal(err)
	}
	server := CA{Certificate: ca.Certificate, Gate: Gate([]byte("new"))}
	for master, want := range map[string]error{"new": nil, "stolen": ErrShutOut} {
		ca.Masters = [][]byte{[]byte("older"), []byte(master)}
		pass, _ := ca.Pass()
		address, _ := ca.AddressPass("here:1")
		if tail, beckon := server.CheckPass(pass), server.CheckAddressPass("here:1", address); !errors.Is(tail, want) || !errors.Is(beckon, want) {
			t.Errorf("with the %s key: %v and %v", master, tail, beckon)
		}
	}
}
