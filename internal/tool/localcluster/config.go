package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// Defaults of a new cluster.
const (
	DefaultServerCount  = 5
	DefaultManagerCount = 3
	// DefaultBasePort is below the ephemeral port range. It is the default of `rangefs dev`.
	DefaultBasePort = 7400
	// MaxServerCount and MaxManagerCount bound the corresponding fields of Config.
	MaxServerCount  = 4096
	MaxManagerCount = 9
)

// Config describes a cluster. Only Directory is required.
type Config struct {
	// Executable is the rangefs binary. The default is the running executable.
	Executable string
	// Directory is created if it does not exist. If it holds a cluster, that cluster is restarted.
	Directory string
	// ServerCount and ManagerCount default to the counts in Directory, or else to DefaultServerCount
	// and DefaultManagerCount. A higher ServerCount adds servers to an existing cluster.
	ServerCount, ManagerCount int
	// BasePort is the first of consecutive ports, managers first. Zero keeps the ports in Directory,
	// or else selects free ports.
	BasePort int
	// TLS enables mutual TLS with a certificate authority in Directory.
	TLS bool
	// HTTP gives each node an --http-listen address on a free port.
	HTTP bool
	// Dashboard does that for the managers only.
	Dashboard bool
	// CPUs pins every node to this set of CPU numbers. The default is the parent's set.
	CPUs []int
	// MaxProcs is the GOMAXPROCS of each node. The default divides the CPUs among the servers.
	MaxProcs int
	// ManagerFlags and ServerFlags are appended to the command line of each manager or server.
	ManagerFlags, ServerFlags []string
	// OnExit is called, on its own goroutine, when a process exits that this package did not signal.
	OnExit func(node Node, err error)
}

func (c *Config) normalize() (err error) {
	switch {
	case c.Directory == "":
		return errors.New("the cluster directory is not set")
	case c.ServerCount < 0 || c.ServerCount > MaxServerCount:
		return fmt.Errorf("server count %d is outside [1, %d]", c.ServerCount, MaxServerCount)
	case c.ManagerCount < 0 || c.ManagerCount > MaxManagerCount:
		return fmt.Errorf("manager count %d is outside [1, %d]", c.ManagerCount, MaxManagerCount)
	case c.BasePort < 0 || c.BasePort > maxPort:
		return fmt.Errorf("base port %d is outside [0, %d]", c.BasePort, maxPort)
	}
	if c.Executable == "" {
		if c.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	c.Directory, err = filepath.Abs(c.Directory)
	return err
}
