// Package auth makes and checks the grid's credentials: bearer tokens, invitations and certificates.
//
// Any server checks tokens offline, and only matchmakers can make them. proof.go says how.
package auth

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
)

// An Audience is a set of servers that accept the same tokens.
type Audience string

// The audiences.
const (
	Control Audience = "control" // matchmakers
	Relay   Audience = "relay"   // relays
	Data    Audience = "data"    // caches, origins, and stores when they serve blocks
	Store   Audience = "store"   // stores
	// Nobody takes no token. Its key only shows that a site's cache follows rotations.
	Nobody Audience = "nobody"
)

// Audiences lists the keys that a server of the role holds.
func Audiences(role api.Role) []Audience {
	switch role {
	case api.Role_ROLE_MATCHMAKER:
		return []Audience{Control, Relay, Data, Store}
	case api.Role_ROLE_RELAY:
		return []Audience{Relay}
	case api.Role_ROLE_CACHE, api.Role_ROLE_ORIGIN:
		return []Audience{Data}
	case api.Role_ROLE_SITE_CACHE:
		return []Audience{Nobody}
	case api.Role_ROLE_STORE:
		return []Audience{Data, Store}
	default:
		return nil
	}
}

var (
	// ErrBadToken means the token is missing, damaged, forged or meant for other servers.
	ErrBadToken = errors.New("the token is missing or not valid here")
	// ErrExpired means the token was good once.
	ErrExpired = errors.New("the token has expired")
	// ErrNewerKey means the token names a key that this server has not learned yet. Trying again may work.
	ErrNewerKey = errors.New("the token is signed with a key that this server does not have yet")
)

const (
	tokenPrefix = "tess1."
	keyIDSize   = 4
)

// A Keyring holds a server's keys. It is safe for concurrent use and stays current through a rotation.
type Keyring struct {
	ring      atomic.Pointer[keySet]
	checked   *checked
	holder    *api.Claims // see For
	reprieved atomic.Pointer[func(token string) *api.Claims]
}

// A keySet is the keys of one moment, newest first.
type keySet struct {
	keys    []*key
	checked *checked
}

func (r *keySet) find(a Audience, id uint32) *key {
	for _, k := range r.keys {
		if k.Audience == string(a) && k.Id == id {
			return k
		}
	}
	return nil
}

func (r *keySet) oldest(a Audience) *key {
	for _, k := range slices.Backward(r.keys) {
		if k.Audience == string(a) {
			return k
		}
	}
	panic("auth: this server has no key for " + a)
}

// A key keeps its HMAC states, which cost more to set up than to use.
type key struct {
	*api.Key
	public ed25519.PublicKey
	signer *signer // only a matchmaker's has one
	states sync.Pool
}

// appendMAC appends the HMAC of data to dst.
func (k *key) appendMAC(dst, data []byte) []byte {
	h, ok := k.states.Get().(hash.Hash)
	if !ok {
		h = hmac.New(sha256.New, k.Secret)
	}
	defer k.states.Put(h)
	h.Reset()
	h.Write(data)
	return h.Sum(dst)
}

// NewKeyring returns a keyring with the keys, which come newest first.
func NewKeyring(keys []*api.Key) *Keyring {
	k := &Keyring{checked: new(checked)}
	k.Replace(keys)
	return k
}

// Replace swaps in new keys, newest first.
func (k *Keyring) Replace(keys []*api.Key) {
	r, signers := &keySet{keys: make([]*key, len(keys)), checked: k.checked}, map[uint32]*signer{}
	for i := range keys {
		if r.keys[i] = (&key{Key: keys[i], public: keys[i].GetPublic()}); keys[i].GetAudience() == string(Control) {
			signers[keys[i].GetId()] = newSigner(r.keys[i])
		}
	}
	for _, key := range r.keys {
		if key.signer = signers[key.Id]; key.signer != nil {
			key.public = key.signer.public()
		}
	}
	k.ring.Store(r)
}

// Reprieve has the keyring also take the control tokens for which claims returns any, though it lacks their key.
func (k *Keyring) Reprieve(claims func(token string) *api.Claims) { k.reprieved.Store(&claims) }

// DeriveKeys computes a matchmaker's keys from one of the grid's master secrets.
func DeriveKeys(id uint32, master []byte) []*api.Key {
	var keys []*api.Key
	for _, a := range Audiences(api.Role_ROLE_MATCHMAKER) {
		keys = append(keys, &api.Key{Audience: string(a), Id: id, Secret: mac(master, []byte(a))})
	}
	return keys
}

// Sign makes a token with the audience's newest key. It panics if this server's role has no such key.
// Only a matchmaker's has a proof, but for a store's own receipt.
func (k *Keyring) Sign(a Audience, claims *api.Claims) (token string) {
	b := k.Batch()
	b.Sign(&token, a, proto.CloneOf(claims))
	b.Flush()
	return token
}

// SignOldest makes a token that a peer accepts even if it has missed the newest rotation.
func (k *Keyring) SignOldest(a Audience, claims *api.Claims) string {
	return k.signWith(k.ring.Load().oldest(a), claims)
}

func (k *Keyring) signWith(key *key, claims *api.Claims) (token string) {
	b := k.Batch()
	b.add(&token, key, proto.CloneOf(claims))
	b.Flush()
	return token
}

// Verify returns the claims of a good, unexpired token of the audience.
func (k *Keyring) Verify(a Audience, token string) (*api.Claims, error) {
	claims, err := k.Signed(a, token)
	if end := earliest(claims.GetExpiresMs(), claims.GetEndsMs()); end != 0 && end < time.Now().UnixMilli() {
		return nil, ErrExpired
	}
	return claims, err
}

// Signed is Verify for a token that may have expired. Such a one permits nothing, and only shows who once had it.
func (k *Keyring) Signed(a Audience, token string) (*api.Claims, error) {
	signed, sum, claims, err := split(token)
	if err != nil {
		return nil, err
	}
	r, id, newest := k.ring.Load(), binary.BigEndian.Uint32(signed), uint32(0)
	for _, key := range r.keys {
		if key.Audience != string(a) {
			continue
		}
		newest = max(newest, key.Id)
		if key.Id == id && hmac.Equal(sum, key.signature(signed, claims.GetLentTo())) && (a == Control || r.proven(key, claims, signed)) {
			if endsWithKey(claims.GetRole()) {
				claims.KeyId = min(cmp.Or(claims.GetKeyId(), id), id)
			}
			return claims, nil
		}
	}
	if reprieved := k.reprieved.Load(); a == Control && reprieved != nil && (*reprieved)(token) != nil {
		return claims, nil
	}
	if newest > 0 && id > newest {
		return nil, ErrNewerKey
	}
	return nil, ErrBadToken
}

// endsWithKey reports whether what is made from a token must end with its key, though a later one signs that. Servers' tokens are renewed instead.
func endsWithKey(role api.Role) bool {
	return role == api.Role_ROLE_USER || role == api.Role_ROLE_ADMIN || role == api.Role_ROLE_SITE || role == api.Role_ROLE_PILOT
}

// Peek reads a token's claims without checking them. It is for the token's holder, never for a server.
func Peek(token string) (*api.Claims, error) {
	_, _, claims, err := split(token)
	return claims, err
}

func split(token string) (signed, sum []byte, claims *api.Claims, err error) {
	text, ok := strings.CutPrefix(token, tokenPrefix)
	text, lentTo, _ := strings.Cut(text, lentMark)
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if !ok || err != nil || len(raw) < keyIDSize+sha256.Size {
		return nil, nil, nil, ErrBadToken
	}
	signed, sum, claims = raw[:len(raw)-sha256.Size], raw[len(raw)-sha256.Size:], new(api.Claims)
	if proto.Unmarshal(signed[keyIDSize:], claims) != nil {
		return nil, nil, nil, ErrBadToken
	}
	if claims.LentTo = lentTo; lentTo != "" && claims.GetRole() != api.Role_ROLE_CAPABILITY {
		return nil, nil, nil, ErrBadToken
	}
	return signed, sum, claims, nil
}

func mac(key, data []byte) []byte {
	h := hmac.New(sha256.New, key)
	h.Write(data)
	return h.Sum(nil)
}

// KeyID names the key that signed a token, or is 0 for what is no token.
func KeyID(token string) uint32 {
	signed, _, _, err := split(token)
	if err != nil {
		return 0
	}
	return binary.BigEndian.Uint32(signed)
}

// OlderKey compares the ids of keys, of which 0 is none.
func OlderKey(a, b uint32) uint32 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// KeyNeeded names the oldest key with whose retirement a session or a capability would end, or is 0 for what is no token.
func KeyNeeded(token string) uint32 {
	signed, _, claims, err := split(token)
	if err != nil {
		return 0
	}
	return OlderKey(binary.BigEndian.Uint32(signed), claims.GetKeyId())
}
