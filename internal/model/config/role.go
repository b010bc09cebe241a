package config

import (
	"fmt"
	"os"
	"slices"

	"go.yaml.in/yaml/v3"
)

// ApplicationRoles lists the roles that SetApplicationRole accepts.
var ApplicationRoles = []AccountRole{RolePayments, RoleReadWrite}

// SetApplicationRole edits the cluster file at path, and keeps its comments. It gives role
// to the account DefaultUser or, if the file has no users, to clients without an account.
func SetApplicationRole(path string, role AccountRole) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	cluster, err := parse(path, contents)
	if err != nil {
		return err
	}
	security := cluster.Security
	if len(security.Users) > 0 && !slices.ContainsFunc(security.Users, func(account Account) bool { return account.Name == DefaultUser }) {
		return fmt.Errorf("set role=%s: %s has no account=%s", role, path, DefaultUser)
	}
	var document yaml.Node
	if err := yaml.Unmarshal(contents, &document); err != nil {
		return err
	}
	section := getOrAddKey(document.Content[0], "security")
	if len(security.Users) == 0 {
		getOrAddKey(section, "anonymous_role").SetString(string(role))
	}
	for index, account := range security.Users {
		if account.Name == DefaultUser {
			getOrAddKey(getOrAddKey(section, "users").Content[index], "role").SetString(string(role))
		}
	}
	if contents, err = encode(&document); err != nil {
		return err
	}
	return os.WriteFile(path, contents, 0o600)
}

// getOrAddKey returns the value of key. It makes mapping a mapping if it is null.
func getOrAddKey(mapping *yaml.Node, key string) *yaml.Node {
	for index := 0; index < len(mapping.Content); index += 2 {
		if mapping.Content[index].Value == key {
			return mapping.Content[index+1]
		}
	}
	value := new(yaml.Node)
	mapping.Kind, mapping.Tag = yaml.MappingNode, ""
	mapping.Content = append(mapping.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: key}, value)
	return value
}
