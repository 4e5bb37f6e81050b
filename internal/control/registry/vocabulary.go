package registry

import (
	"slices"

	"example.org/tess/api"
)

// Known reports whether every matchmaker knows an addition to the log. It rests on what is logged, so a new leader gives the
// answer of the last, and a member that has never been heard knows only what it would need to open the queue.
func (s *Service) Known(addition uint32) bool {
	return s.machine.State().AllReported(addition) || addition <= s.queue.Needed()
}

// AllReported reports whether every matchmaker has said that it knows an addition to the log.
func (s *State) AllReported(addition uint32) bool {
	return !slices.ContainsFunc(s.GetDirectory().GetNodes(), func(n *api.Node) bool {
		return n.Role == api.Role_ROLE_MATCHMAKER && s.Vocabularies[n.Name] < addition
	})
}

// misjudges reports whether a matchmaker has reported another vocabulary than the state has for it.
func (s *State) misjudges(name string, status *api.NodeStatus) bool {
	said := status.GetVocabulary()
	return s.Directory.Node(name).GetRole() == api.Role_ROLE_MATCHMAKER && said > 0 && said != s.Vocabularies[name]
}

func (s *State) learn(name string, status *api.NodeStatus) {
	if s.misjudges(name, status) {
		s.setVocabulary(name, status.GetVocabulary())
	}
}

func (s *State) setVocabulary(name string, vocabulary uint32) {
	if s.Vocabularies == nil {
		s.Vocabularies = map[string]uint32{}
	}
	s.Vocabularies[name] = vocabulary
}
