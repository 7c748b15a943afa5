package contents

var IsTemporary = isTemporary
