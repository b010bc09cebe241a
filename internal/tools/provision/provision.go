// Package provision creates the certificates and accounts of a cluster.
package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/config"
)

// DefaultTLSDirectory is relative to the cluster file.
const DefaultTLSDirectory = "tls"

// renewalMargin is the remaining validity below which a certificate is replaced.
const renewalMargin = 90 * 24 * time.Hour

// GenerateSecurity returns a security section with TLS and one account for each
// role. It stores the accounts' passwords under clusterDirectory.
func GenerateSecurity(clusterDirectory string) (config.Security, error) {
	accounts := config.Accounts{
		{Name: config.DefaultUser, Role: config.RolePayments},
		{Name: config.DefaultReadWriteUser, Role: config.RoleReadWrite},
		{Name: config.DefaultReadOnlyUser, Role: config.RoleReadOnly},
		{Name: config.DefaultOperator, Role: config.RoleOperator},
		{Name: config.DefaultViewer, Role: config.RoleViewer},
	}
	for index, account := range accounts {
		var err error
		if accounts[index], err = config.GenerateAccount(clusterDirectory, account.Name, account.Role); err != nil {
			return config.Security{}, fmt.Errorf("create account=%s: %w", account.Name, err)
		}
	}
	return config.Security{TLSDirectory: DefaultTLSDirectory, Users: accounts[:3:3], Operators: accounts[3:]}, nil
}

// CopySecurity returns a security section with the accounts of the cluster in originalDirectory,
// and copies the passwords that it has to clusterDirectory. It copies no certificate.
func CopySecurity(originalDirectory, clusterDirectory string) (config.Security, error) {
	original, err := config.Load(filepath.Join(originalDirectory, config.FileName))
	if err != nil {
		return config.Security{}, err
	}
	security := original.Security
	if len(security.Users) == 0 || len(security.Operators) == 0 {
		return config.Security{}, fmt.Errorf("the cluster in directory=%s lacks users or operators; omit --restore-of to create them", originalDirectory)
	}
	for _, account := range slices.Concat(security.Users, security.Operators) {
		password, err := os.ReadFile(config.GetPasswordPath(originalDirectory, account.Name))
		if errors.Is(err, fs.ErrNotExist) {
			continue // Its owner keeps it elsewhere.
		}
		path := config.GetPasswordPath(clusterDirectory, account.Name)
		if err == nil {
			err = errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, password, 0o600))
		}
		if err != nil {
			return config.Security{}, fmt.Errorf("copy the password of account=%s: %w", account.Name, err)
		}
	}
	security.TLSDirectory = DefaultTLSDirectory
	return security, nil
}

// IssueCertificates creates the cluster's authority if necessary. It then issues
// each certificate that is missing, lacks one of its process's addresses or
// expires soon, or all of them if renewAll is set. It returns their identities.
func IssueCertificates(cluster *config.Cluster, renewAll bool) ([]string, error) {
	authority, err := network.OpenAuthority(cluster.Security.TLSDirectory, cluster.ID)
	if err != nil {
		return nil, err
	}
	hostsByIdentity := map[string][]string{network.AdminIdentity: nil, network.BackupIdentity: nil}
	for address, process := range cluster.MapAddresses() {
		host, _, _ := net.SplitHostPort(address)
		hostsByIdentity[process.ID] = append(hostsByIdentity[process.ID], host)
	}
	var issued []string
	for _, identity := range slices.Sorted(maps.Keys(hostsByIdentity)) {
		// etcd dials its own listener, and operators probe health, over loopback.
		hosts := append([]string{"localhost", "127.0.0.1", "::1"}, hostsByIdentity[identity]...)
		hosts = slices.Compact(slices.Sorted(slices.Values(hosts)))
		if !renewAll && authority.HasIssued(identity, hosts, time.Now().Add(renewalMargin)) {
			continue
		}
		var units []string
		if slices.Contains(cluster.ListControllerIDs(), identity) {
			units = []string{network.ControllerUnit}
		}
		if err := authority.Issue(identity, hosts, units...); err != nil {
			return nil, err
		}
		issued = append(issued, identity)
	}
	return issued, nil
}
