// Package auth makes and checks the grid's credentials: bearer tokens, invitations and certificates.
//
// A token is claims and an HMAC under the key of one audience. A server holds only the keys of the
// audiences that it serves, so it checks tokens offline and cannot make any for other servers.
package auth

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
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
	keys      atomic.Pointer[[]*key]
	holder    *api.Claims // see For
	reprieved atomic.Pointer[func(token string) *api.Claims]
}

// A key keeps its HMAC states, which cost more to set up than to use.
type key struct {
	*api.Key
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
	k := new(Keyring)
	k.Replace(keys)
	return k
}

// Replace swaps in new keys, newest first.
func (k *Keyring) Replace(keys []*api.Key) {
	held := make([]*key, len(keys))
	for i := range keys {
		held[i] = &key{Key: keys[i]}
	}
	k.keys.Store(&held)
}

// Reprieve has the keyring also take the control tokens for which claims returns any, though it lacks their key.
func (k *Keyring) Reprieve(claims func(token string) *api.Claims) { k.reprieved.Store(&claims) }

// DeriveKeys computes a role's keys from one of the grid's master secrets.
func DeriveKeys(role api.Role, id uint32, master []byte) []*api.Key {
	var keys []*api.Key
	for _, a := range Audiences(role) {
		keys = append(keys, &api.Key{Audience: string(a), Id: id, Secret: mac(master, []byte(a))})
	}
	return keys
}

// Sign makes a token with the audience's newest key. It panics if this server's role has no such key.
func (k *Keyring) Sign(a Audience, claims *api.Claims) string {
	if k.holder != nil {
		claims = madeFor(k.holder, claims)
	}
	keys := *k.keys.Load()
	return sign(keys[slices.IndexFunc(keys, func(key *key) bool { return key.Audience == string(a) })], claims)
}

// SignOldest makes a token that a peer accepts even if it has missed the newest rotation.
func (k *Keyring) SignOldest(a Audience, claims *api.Claims) string {
	var oldest *key
	for _, key := range *k.keys.Load() {
		if key.Audience == string(a) {
			oldest = key
		}
	}
	return sign(oldest, claims)
}

func sign(key *key, claims *api.Claims) string {
	body, err := proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(make([]byte, 0, 128), key.Id), claims)
	if err != nil {
		panic(fmt.Sprintf("auth: claims hold text that is not UTF-8: %v", err))
	}
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(key.appendMAC(body, body))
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
	id, newest := binary.BigEndian.Uint32(signed), uint32(0)
	for _, key := range *k.keys.Load() {
		if key.Audience != string(a) {
			continue
		}
		newest = max(newest, key.Id)
		if key.Id == id && hmac.Equal(sum, key.signature(signed, claims.GetLentTo())) {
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
