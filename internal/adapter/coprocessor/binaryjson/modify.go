package binaryjson

import "slices"

// Modification is a set of changes that Modify may make.
type Modification uint8

const (
	// Insert adds the new value if the path's parent exists and its target does not.
	Insert Modification = 1 << iota
	// Replace changes an existing target to the new value.
	Replace
	// Remove deletes an existing target.
	Remove
)

// Modify returns v with one change at path, which has no wildcard or range.
func (v Value) Modify(path *Path, allowed Modification, newValue Value) Value {
	modified, _ := v.modifyAt(path.legs, allowed, newValue)
	return modified
}

func (v Value) modifyAt(legs []pathLeg, allowed Modification, newValue Value) (modified Value, isChanged bool) {
	if len(legs) == 0 {
		if allowed&Replace != 0 {
			return newValue, true
		}
		return v, false
	}
	leg, rest := legs[0], legs[1:]
	switch index, end, selectsValue := leg.selectElements(v); {
	case selectsValue:
		return v.modifyAt(rest, allowed, newValue)
	case index < end && len(rest) == 0 && allowed == Remove:
		return newContainer(v.Type, slices.Delete(v.listMembers(), index, end)), true
	case index < end:
		if element, isChanged := v.GetElement(index).modifyAt(rest, allowed, newValue); isChanged {
			members := v.listMembers()
			members[index].Value = element
			return newContainer(v.Type, members), true
		}
	case len(rest) > 0 || allowed&Insert == 0:
	case leg.kind == legIndex:
		return newContainer(TypeArray, append(v.listAsArray(), Member{Value: newValue})), true
	case v.Type == TypeObject:
		return newContainer(TypeObject, append(v.listMembers(), Member{leg.key, newValue})), true
	}
	return v, false
}

// listAsArray returns the elements of an array, or any other value as the only element.
func (v Value) listAsArray() []Member {
	if v.Type == TypeArray {
		return v.listMembers()
	}
	return []Member{{Value: v}}
}

// Merge returns the result of JSON_MERGE_PRESERVE for two values.
func Merge(left, right Value) Value {
	if left.Type != TypeObject || right.Type != TypeObject {
		return newContainer(TypeArray, append(left.listAsArray(), right.listAsArray()...))
	}
	members := left.listMembers()
	for _, member := range right.listMembers() {
		if index, isFound := left.findKey(member.Key); isFound {
			members[index].Value = Merge(members[index].Value, member.Value)
		} else {
			members = append(members, member)
		}
	}
	return newContainer(TypeObject, members)
}

// MergePatch applies patch to target as RFC 7396 defines.
func MergePatch(target, patch Value) Value {
	if patch.Type != TypeObject {
		return patch
	}
	var members []Member
	if target.Type == TypeObject {
		members = slices.DeleteFunc(target.listMembers(), func(member Member) bool {
			_, isPatched := patch.findKey(member.Key)
			return isPatched
		})
	}
	for _, member := range patch.listMembers() {
		if member.Value.isNull() {
			continue
		}
		previous := Null
		if index, isFound := target.findKey(member.Key); isFound {
			previous = target.GetElement(index)
		}
		members = append(members, Member{member.Key, MergePatch(previous, member.Value)})
	}
	return newContainer(TypeObject, members)
}
