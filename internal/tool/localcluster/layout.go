package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/mulberry-render-works/rangefs/internal/platform/disk"
)

const (
	layoutFile    = "layout.json"
	layoutVersion = 1
	logDirectory  = "logs"
)

// layout is the part of a cluster's configuration that must stay the same across restarts.
type layout struct {
	Version int `json:"version"`
	// BasePort is zero if the kernel selected the ports.
	BasePort int  `json:"base_port"`
	TLS      bool `json:"tls"`
	// InitialManagerCount is the number of leading Nodes that bootstrapped the cluster.
	InitialManagerCount int          `json:"initial_manager_count"`
	Nodes               []nodeLayout `json:"nodes"`
}

type nodeLayout struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	Port int    `json:"port"`
}

// HasCluster reports whether directory holds a cluster that Start would restart.
func HasCluster(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, layoutFile))
	return err == nil
}

// lockDirectory creates directory and takes an exclusive lock, which Close releases.
func lockDirectory(directory string) (io.Closer, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	lock, err := disk.System{}.Lock(directory)
	if errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("directory %q is in use by another rangefs process", directory)
	}
	return lock, err
}

// prepareLayout loads or creates the layout that config asks for, reserves its ports and stores it.
func prepareLayout(config *Config, ports *portReservations) (*layout, error) {
	result, err := readLayout(config.Directory)
	serverCount := config.ServerCount
	if errors.Is(err, os.ErrNotExist) {
		result = &layout{Version: layoutVersion, BasePort: config.BasePort, TLS: config.TLS,
			InitialManagerCount: cmp.Or(config.ManagerCount, DefaultManagerCount)}
		serverCount = cmp.Or(serverCount, DefaultServerCount)
	} else if err != nil {
		return nil, err
	} else if err := result.checkConfig(config); err != nil {
		return nil, fmt.Errorf("the cluster in %q %w", config.Directory, err)
	}
	for _, node := range result.Nodes {
		if _, err := ports.reservePort(node.Port); err != nil {
			return nil, fmt.Errorf("restart %s: %w", node.Name, err)
		}
	}
	for len(result.Nodes) < result.InitialManagerCount || result.countNodes(RoleServer) < serverCount {
		role := RoleServer
		if len(result.Nodes) < result.InitialManagerCount {
			role = RoleManager
		}
		if _, err := result.appendNode(role, ports); err != nil {
			return nil, err
		}
	}
	return result, result.writeFile(config.Directory)
}

func readLayout(directory string) (*layout, error) {
	path := filepath.Join(directory, layoutFile)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	result := &layout{}
	if err := json.Unmarshal(content, result); err != nil {
		return nil, fmt.Errorf("parse %q: %w", path, err)
	}
	if result.Version != layoutVersion {
		return nil, fmt.Errorf("%q has version %d: expected %d", path, result.Version, layoutVersion)
	}
	if result.InitialManagerCount < 1 || result.InitialManagerCount > result.countNodes(RoleManager) {
		return nil, fmt.Errorf("%q has an invalid initial_manager_count %d", path, result.InitialManagerCount)
	}
	return result, nil
}

// checkConfig returns an error if config contradicts the stored layout.
func (l *layout) checkConfig(config *Config) error {
	switch {
	case config.ManagerCount != 0 && config.ManagerCount != l.InitialManagerCount:
		return fmt.Errorf("was created with manager count %d, not %d", l.InitialManagerCount, config.ManagerCount)
	case config.ServerCount != 0 && config.ServerCount < l.countNodes(RoleServer):
		return fmt.Errorf("has %d servers with data, more than server count %d", l.countNodes(RoleServer), config.ServerCount)
	case config.BasePort != 0 && config.BasePort != l.Nodes[0].Port:
		return fmt.Errorf("was created with base port %d, not %d", l.Nodes[0].Port, config.BasePort)
	case config.TLS && !l.TLS:
		return errors.New("was created without TLS")
	}
	return nil
}

func (l *layout) countNodes(role Role) (count int) {
	for _, node := range l.Nodes {
		if node.Role == role {
			count++
		}
	}
	return count
}

func (l *layout) appendNode(role Role, ports *portReservations) (node nodeLayout, err error) {
	node = nodeLayout{Name: fmt.Sprintf("%s-%d", role, l.countNodes(role)+1), Role: role}
	if l.BasePort != 0 {
		node.Port = l.BasePort + len(l.Nodes)
	}
	if node.Port, err = ports.reservePort(node.Port); err != nil {
		return node, fmt.Errorf("start %s: %w", node.Name, err)
	}
	l.Nodes = append(l.Nodes, node)
	return node, nil
}

func (l *layout) getManagers() []string {
	var addresses []string
	for _, node := range l.Nodes {
		if node.Role == RoleManager {
			addresses = append(addresses, formatAddress(node.Port))
		}
	}
	return addresses
}

func (l *layout) writeFile(directory string) error {
	return writeJSONFile(filepath.Join(directory, layoutFile), l)
}

// writeJSONFile replaces the file at path atomically.
func writeJSONFile[T Description | *layout](path string, value T) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(append(content, '\n'))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}
