import glob, os, time
os.mkdir("d")
for i in [7,3,9,1,5,0,8,2,6,4]: open(f"d/run{i}.txt","w").write(str(i))
fits=[]
for f in glob.glob("d/*.txt"): fits.append(int(open(f).read())); time.sleep(.8)
for f, fit in sorted(zip(glob.glob("d/*.txt"), fits)): print(f[5], fit, end="; ")
