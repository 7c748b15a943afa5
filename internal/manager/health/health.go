// Package health turns the managers' view of a cluster into a verdict and a list of problems, each
// with the action that an operator should take. It is pure.
package health

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/mulberry-render-works/rangefs/internal/protocol/pb"
)

// Level is the verdict on a cluster, or the severity of a problem.
type Level string

// The levels.
const (
	// LevelHealthy means that nothing needs attention.
	LevelHealthy Level = "healthy"
	// LevelDegraded means that every operation works, with less redundancy than intended.
	LevelDegraded Level = "degraded"
	// LevelUnavailable means that some operations fail.
	LevelUnavailable Level = "unavailable"
)

const (
	// replicaCount is the count of servers, or of managers, that tolerates one failure.
	replicaCount = 3
	// maxListedNames bounds the names of nodes in one problem. No other command lists the unavailable file systems.
	maxListedNames = 8
)

// Problem is one finding.
type Problem struct {
	Level   Level  `json:"level"`
	Summary string `json:"summary"`
	Action  string `json:"action"`
	// Command is the shell command with which Action ends, or empty. Action states when it is safe.
	Command string `json:"command,omitempty"`
}

// action is an instruction for the operator. text introduces command, unless that is empty.
type action struct{ text, command string }

type diagnosis struct {
	status              *pb.ClusterStatus
	servers             []*pb.ServerInfo
	confirmationCommand string
	problems            []Problem
}

// Diagnose returns the verdict and the problems, the most severe first. confirmationCommand is the 'rangefs confirm-disks' for the
// daemons that wait after a reboot, or empty if none is known to.
func Diagnose(status *pb.ClusterStatus, servers []*pb.ServerInfo, confirmationCommand string) (Level, []Problem) {
	d := &diagnosis{status: status, servers: servers, confirmationCommand: confirmationCommand, problems: []Problem{}}
	if len(servers) > 0 && !slices.ContainsFunc(servers, func(server *pb.ServerInfo) bool { return server.IsLive || server.IsStalled || server.IsStarting }) {
		d.addProblem(LevelUnavailable, action{text: "Check the network between the managers and the servers, and start those that are not running with their state directories."},
			"The managers get no heartbeat from any server (%d registered), so the state of the partitions is unknown. Running clients may still be served.", len(servers))
		d.checkManagers()
		return LevelUnavailable, d.problems
	}
	d.checkLeaders()
	d.checkFileSystems()
	d.checkStorage()
	d.checkClientRules()
	d.checkMemory()
	d.checkServers()
	d.checkManagers()
	d.checkDeletions()
	d.checkReplicas()
	d.checkQuarantines()
	d.checkNodeCounts()
	if len(d.problems) == 0 {
		return LevelHealthy, d.problems
	}
	slices.SortStableFunc(d.problems, func(a, b Problem) int { return cmp.Compare(a.Level.getRank(), b.Level.getRank()) })
	return d.problems[0].Level, d.problems
}

func (l Level) getRank() int { return slices.Index([]Level{LevelUnavailable, LevelDegraded}, l) }

func (d *diagnosis) addProblem(level Level, next action, format string, arguments ...any) {
	d.problems = append(d.problems, Problem{level, fmt.Sprintf(format, arguments...), next.String(), next.command})
}

func (a action) String() string {
	if a.command == "" {
		return a.text
	}
	return a.text + ": " + a.command
}

var plainArgument = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

// formatCommand quotes the arguments for a shell, since the names of nodes are users' text.
func formatCommand(arguments ...string) string {
	command := "rangefs"
	for _, argument := range arguments {
		if !plainArgument.MatchString(argument) {
			argument = "'" + strings.ReplaceAll(argument, "'", `'\''`) + "'"
		}
		command += " " + argument
	}
	return command
}

// FormatConfirmationCommand returns the command that lists the disks which await silentNames, or "" without names.
func FormatConfirmationCommand(silentNames []string) string {
	if len(silentNames) == 0 {
		return ""
	}
	return formatCommand("confirm-disks", "--silent", strings.Join(silentNames, ","))
}

func formatNames(names []string) string {
	if len(names) > maxListedNames {
		return fmt.Sprintf(" (%s and %d more)", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
	}
	return formatAllNames(names)
}

func formatAllNames(names []string) string {
	if len(names) == 0 {
		return ""
	}
	return " (" + strings.Join(names, ", ") + ")"
}
