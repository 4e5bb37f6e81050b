module example.org/tess

go 1.26
