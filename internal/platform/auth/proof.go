package auth

// Why a server cannot make its own rights
//
// Servers check tokens with no leader at hand, and many stand at sites that the centre does not run. The rule is that a token
// counts only if a matchmaker made it, so that a server which is broken into can do no more than it has been granted.
//
// Every token ends in an HMAC under the key of its audience. For the control audience that is enough, since only matchmakers hold
// that key. The other keys are shared among servers, so their HMAC says only that some server of the grid made the token.
// It turns strangers away for a microsecond, and lets a relay narrow a capability with no key at all (see Lend).
// What such a token permits rests on the Proof in its claims:
//
//	token                          proof                                            checked by
//	capability, server's own       the matchmakers' Ed25519 signature               any server, with the public key
//	pilot's session                that signature, and a seal                       relays the one, the leader the other
//	receipt                        a seal under the key of the store that it names  the leader
//
// A seal is an HMAC under a key that is derived from the control key. It serves wherever only the leader checks, at a fiftieth of
// a signature's cost. A store is given its own sealing key and no other's, so it cannot vouch for a second copy.
// One signature covers up to 32 tokens: it is of the root of a hash tree, and each token carries its path to that root.
// Claims are easy to guess, so a server that is shown one token could work out the paths of others in its tree.
// Where those are of other jobs, each path therefore begins with a random sibling, which only its own token tells (Batch.Apart).
//
// A server's own token is shown to servers that may be less trusted, so it counts only on a connection that was made with that
// server's certificate (package node). A capability counts for whoever has it, for just what it names.

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"math/bits"
	"slices"
	"strconv"
	"sync"

	"example.org/tess/api"
)

const (
	sealSize  = 16
	mostDepth = 5 // of a tree
)

type digest = [sha256.Size]byte

// A signer is what a matchmaker derives from a control key.
type signer struct {
	control  *key
	private  ed25519.PrivateKey
	sessions *key
	receipts sync.Map // of *key, by the stores whose seals have been seen
}

func newSigner(control *key) *signer {
	return &signer{
		control: control, private: ed25519.NewKeyFromSeed(control.appendMAC(nil, []byte("signing key"))),
		sessions: &key{Key: &api.Key{Secret: control.appendMAC(nil, []byte("sessions"))}},
	}
}

func (s *signer) public() ed25519.PublicKey { return s.private.Public().(ed25519.PublicKey) }

func (s *signer) receiptSecret(store string) []byte {
	return s.control.appendMAC(nil, []byte("receipts of "+store))
}

// sealReceipt returns nil if this server may not speak for the store.
func (k *key) sealReceipt(store string, body []byte) []byte {
	secret := k.GetReceiptSecret()
	if k.signer != nil {
		secret = k.signer.receiptSecret(store)
	}
	if len(secret) == 0 {
		return nil
	}
	return mac(secret, body)[:sealSize]
}

// sealedBy reports whether a receipt has its store's seal. It keeps that store's key, which costs more to derive than to use.
func (s *signer) sealedBy(store string, body, seal []byte) bool {
	k, known := s.receipts.Load(store)
	if !known {
		k = &key{Key: &api.Key{Secret: s.receiptSecret(store)}}
	}
	sealed := hmac.Equal(seal, k.(*key).appendMAC(nil, body)[:sealSize])
	if sealed && !known {
		s.receipts.Store(store, k)
	}
	return sealed
}

// sessionText leaves out when a session expires, which relays put off.
func sessionText(c *api.Claims, onlyUser string) []byte {
	text := strconv.AppendInt(append(make([]byte, 0, 128), "session "...), int64(c.GetRole()), 10)
	for _, word := range [...]string{c.GetName(), c.GetSite(), c.GetRegion(), onlyUser, c.GetId()} {
		text = strconv.AppendQuote(append(text, ' '), word)
	}
	text = strconv.AppendUint(append(text, ' '), uint64(c.GetKeyId()), 10)
	return strconv.AppendInt(append(text, ' '), c.GetEndsMs(), 10)
}

func (s *signer) sealSession(c *api.Claims, onlyUser string) []byte {
	return s.sessions.appendMAC(nil, sessionText(c, onlyUser))[:sealSize]
}

// leaf stands for a token in a tree. body is its key's id and its claims, without their proof.
func leaf(audience string, c *api.Claims, body []byte) digest {
	if c.GetRole() == api.Role_ROLE_PILOT {
		body = sessionText(c, c.GetOnlyUser())
	}
	return sha256.Sum256(slices.Concat([]byte("\x00"+audience+"\x00"), body))
}

// parent sorts its children, so that a path need not say on which side each lies.
func parent(a, b []byte) digest {
	if slices.Compare(a, b) > 0 {
		a, b = b, a
	}
	return sha256.Sum256(append(append(append(make([]byte, 0, 1+2*sha256.Size), 1), a...), b...))
}

// prove signs some leaves together.
func (s *signer) prove(level []digest, apart bool) []*api.Proof {
	proofs, longestPath := make([]*api.Proof, len(level)), (1+bits.Len(uint(len(level)-1)))*sha256.Size
	for i := range proofs {
		p := &api.Proof{KeyId: s.control.Id, Path: make([]byte, 0, longestPath)}
		if proofs[i] = p; apart {
			p.Path = p.Path[:sha256.Size]
			_, _ = rand.Read(p.Path) // never fails
			level[i] = parent(level[i][:], p.Path)
		}
	}
	for depth := 0; len(level) > 1; depth++ {
		for i, p := range proofs {
			if sibling := i>>depth ^ 1; sibling < len(level) {
				p.Path = append(p.Path, level[sibling][:]...)
			}
		}
		var above []digest
		for pair := range slices.Chunk(level, 2) {
			if len(pair) == 1 {
				above = append(above, pair[0])
			} else {
				above = append(above, parent(pair[0][:], pair[1][:]))
			}
		}
		level = above
	}
	signature := ed25519.Sign(s.private, level[0][:])
	for _, p := range proofs {
		p.Signature = signature
	}
	return proofs
}

// proven reports whether claims have the proof that their role needs. signed is what the HMAC of k covers.
func (r *keySet) proven(k *key, c *api.Claims, signed []byte) bool {
	proof := c.GetProof()
	// The proof comes last. No encoding of it is shorter than this one, so no further claim can hide among its bytes.
	body := signed[:max(0, len(signed)-proofSize(proof))]
	if c.GetRole() == api.Role_ROLE_RECEIPT {
		return k.signer != nil && k.signer.sealedBy(c.GetName(), body, proof.GetSeal())
	}
	if c.GetRole() == api.Role_ROLE_SITE && k.Audience == string(Relay) { // it fetches only builds, which every relay has, and may wait in a site's queue for weeks
		return true
	}
	by := r.find(Audience(k.Audience), proof.GetKeyId()) // a session may have been renewed under a later key
	if by == nil || len(by.public) != ed25519.PublicKeySize || len(proof.GetSignature()) != ed25519.SignatureSize {
		return false
	}
	root := leaf(k.Audience, c, body)
	for sibling := range slices.Chunk(proof.GetPath(), sha256.Size) {
		root = parent(root[:], sibling)
	}
	return r.checked.verify(by.public, root, proof.GetSignature())
}

// Admitted reports whether a matchmaker made the session of which a relay gives the claims. It is for matchmakers.
// The relay may have narrowed the session to one user.
func (k *Keyring) Admitted(session *api.Claims) bool {
	r := k.ring.Load()
	by := r.find(Relay, session.GetProof().GetKeyId())
	sealed := func(onlyUser string) bool {
		return hmac.Equal(session.GetProof().GetSeal(), by.signer.sealSession(session, onlyUser))
	}
	return by != nil && (sealed(session.GetOnlyUser()) || sealed(""))
}
